package crankworks;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The events for one actor, each once and in order, through any number of broken connections. It is
 * for one thread. Set its options before the first {@link #next}.
 */
public final class Feed implements AutoCloseable {
  /** A node says something every ten seconds. */
  private static final long SILENCE_LIMIT_MS = 25_000;
  /** How a node that stops ends every stream, however well it has served it. */
  private static final String STOPPING = "this node is stopping";

  private final Transport transport;
  private final String path;
  private final Duration timeout;
  private String topic;
  private boolean isEndless = true;
  private String cursor;
  private String url;
  /** The one with which the stream was opened. */
  private String token;
  private Body body;
  /** Even a stream that is stuck begins with a frame. An event counts as two. */
  private long frames;

  Feed(Transport transport, String path, Duration timeout) {
    this.transport = transport;
    this.path = path;
    this.timeout = timeout;
  }

  /** Takes a cursor, a UTC time, "0" or "now". By default it begins with the oldest that is kept. */
  public Feed after(String cursor) {
    this.cursor = cursor;
    return this;
  }

  /** Leaves out all other topics. */
  public Feed onTopic(String topic) {
    this.topic = topic;
    return this;
  }

  /** Ends the feed with the latest event. */
  public Feed soFar() {
    isEndless = false;
    return this;
  }

  /**
   * Waits for the next event. It is null at the end of a feed that is {@link #soFar}.
   *
   * @throws CrankException if no node has served the feed for the client's timeout, or the thread is
   *     interrupted. The code {@code cursor_expired} is final: the next event is no longer kept.
   */
  public Event next() throws CrankException {
    Effort effort = null;
    for (int streamsInVain = 0; ; ) {
      try {
        return read();
      } catch (Setback setback) {
        Problem problem = setback.problem;
        transport.nodes.blame(url, problem);
        if (frames > 0) {
          boolean hasServed = frames > 1 || problem.detail().startsWith(STOPPING);
          streamsInVain = hasServed || problem.status() == 0 ? 0 : streamsInVain + 1;
          // A single one may have been quiet and well, until just before its end.
          effort = streamsInVain > 1 ? effort : null;
        }
        // A stream ends with its token, and the program may have a later one.
        boolean isRenewed = frames > 0 && problem.status() == 401 && transport.hasOtherTokenThan(token);
        close();
        if (isRenewed) {
          continue;
        }
        effort = effort == null ? new Effort(Effort.Kind.READ, null, timeout) : effort;
        effort.pause(problem);
      }
    }
  }

  private Event read() throws Setback {
    if (body == null) {
      open();
    }
    while (true) {
      Map<String, String> fields = frame();
      if ("end".equals(fields.get(""))) {
        close();
        return null;
      }
      String data = fields.get("data");
      var members = data == null ? null : Json.parse(data.getBytes(StandardCharsets.UTF_8));
      if (members != null && "error".equals(fields.get("event"))) {
        throw new Setback(Problem.of(members, false));
      }
      // The cursor moves only past whole frames, so one that was cut off comes again.
      cursor = fields.getOrDefault("id", cursor);
      frames += members == null ? 1 : 2;
      if (members != null) {
        return Event.of(members);
      }
    }
  }

  private void open() throws Setback {
    String query = "?follow=" + isEndless + (topic == null ? "" : "&topic=" + Transport.escape(topic));
    Map<String, String> headers = cursor == null ? Map.of() : Map.of("Last-Event-ID", cursor);
    Nodes.Choice node = transport.nodes.choose(SILENCE_LIMIT_MS);
    url = node.url();
    token = url.startsWith("https://") ? transport.bearer() : "";
    var message = new Transport.Message(path + query, null, headers);
    body = transport.exchange(node, message, Effort.nowMs() + SILENCE_LIMIT_MS, 0).body();
  }

  /** The fields of a server-sent event. A comment is the field with no name. */
  private Map<String, String> frame() throws Setback {
    Map<String, String> fields = new HashMap<>();
    for (byte[] line; (line = body.line(Effort.nowMs() + SILENCE_LIMIT_MS)) != null; ) {
      if (line.length == 0) {
        return fields;
      }
      String text = new String(line, StandardCharsets.UTF_8);
      int colon = Math.max(0, text.indexOf(':'));
      fields.put(text.substring(0, colon), text.substring(colon + 1).stripLeading());
    }
    throw new Setback(Problem.unanswered("the stream was cut short"));
  }

  /** Closes its connection. A later {@link #next} goes on where it stopped. */
  @Override
  public void close() {
    if (body != null) {
      body.close();
    }
    body = null;
    frames = 0;
  }
}
