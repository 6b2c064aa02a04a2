package crankworks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sends calls and reads as lines of /v1/batch. Those that come together share an exchange, and each
 * ends as soon as it is answered.
 */
final class Gatherer {
  /** A node allows each principal 256 connections. */
  private static final int EXCHANGES_MAX = 64;
  /** With this many under way, a line waits a moment for others to share its exchange. */
  private static final int EXCHANGES_AT_ONCE = 8;
  private static final long LINGER_US = 500;
  /** How long a node may keep a line waiting while connections are short. */
  private static final long CROWDED_WAIT_MS = 2_000;
  /** A node stops reading while its answers go unread, so a body is no more than sockets hold. */
  private static final int BODY_BYTES_MAX = 64 << 10;
  /**
   * Few larger calls share a body, so they could keep every connection for as long as they run. One
   * that has had to wait long for a connection asks only to be saved, and is then polled for.
   */
  private static final int SMALL_LINE_BYTES = 1 << 10;
  private static final long QUEUE_LIMIT_MS = 500;
  private static final Map<String, String> NDJSON = Map.of("Content-Type", "application/x-ndjson");

  /** A line of the response with the status 200 or 202, or else a problem. */
  record Reply(JsonNode members, Problem problem, boolean wasHurried) {
    Reply(JsonNode members, Problem problem) {
      this(members, problem, false);
    }
  }

  /** One attempt of a call or read. */
  private static final class Line {
    final byte[] text;
    final long deadlineMs;
    /** When it would no longer await its result. */
    final long hurriedFromMs;
    final CompletableFuture<Reply> end = new CompletableFuture<>();
    // The gatherer's lock guards these two. The URL is null until the line is sent.
    String url;
    boolean isAbandoned;

    Line(byte[] text, boolean awaitsResult, long deadlineMs) {
      this.text = text;
      this.deadlineMs = deadlineMs;
      boolean mayHurry = awaitsResult && text.length > SMALL_LINE_BYTES;
      hurriedFromMs = mayHurry ? Effort.nowMs() + QUEUE_LIMIT_MS : Long.MAX_VALUE;
    }
  }

  private final Transport transport;
  private final Executor threads;
  private final ScheduledExecutorService timers;
  private final ArrayDeque<Line> queue = new ArrayDeque<>();
  private int exchanges;
  private boolean isDue;

  Gatherer(Transport transport, Executor threads, ScheduledExecutorService timers) {
    this.transport = transport;
    this.threads = threads;
    this.timers = timers;
  }

  /** Sends a JSON object once. */
  CompletableFuture<Reply> attempt(byte[] text, boolean awaitsResult, long limitMs) {
    var line = new Line(text, awaitsResult, Effort.nowMs() + limitMs);
    var timer = timers.schedule(() -> abandon(line), limitMs, TimeUnit.MILLISECONDS);
    line.end.thenRun(() -> timer.cancel(false));
    synchronized (this) {
      queue.add(line);
      schedule();
    }
    return line.end;
  }

  private void abandon(Line line) {
    String url;
    synchronized (this) {
      line.isAbandoned = true;
      url = line.url;
    }
    Problem problem =
        url == null
            ? Problem.unsent("no connection to a node could be had in time")
            : Problem.unanswered(url + " has not answered");
    threads.execute(() -> finish(line, url, new Reply(null, problem)));
  }

  /** Sees to it that the queue is sent. The caller holds the lock. */
  private void schedule() {
    if (isDue || queue.isEmpty() || exchanges == EXCHANGES_MAX) {
      return;
    }
    isDue = true;
    if (++exchanges <= EXCHANGES_AT_ONCE) {
      threads.execute(this::send);
    } else {
      timers.schedule(() -> threads.execute(this::send), LINGER_US, TimeUnit.MICROSECONDS);
    }
  }

  private synchronized long firstLimitMs() {
    return Math.max(1, queue.element().deadlineMs - Effort.nowMs());
  }

  /** Removes from the queue what fits one body, or a single line that does not. */
  private synchronized List<Line> take(String url) {
    List<Line> lines = new ArrayList<>();
    int size = 0;
    while (!queue.isEmpty() && (size == 0 || size + queue.peek().text.length <= BODY_BYTES_MAX)) {
      Line line = queue.remove();
      if (!line.isAbandoned) {
        line.url = url;
        size += line.text.length;
        lines.add(line);
      }
    }
    isDue = false;
    schedule();
    return lines;
  }

  private synchronized boolean isCrowded() {
    return exchanges > EXCHANGES_MAX / 2;
  }

  private void send() {
    List<Line> lines = null;
    String url = null;
    try {
      Nodes.Choice node = transport.nodes.choose(firstLimitMs());
      url = node.url();
      lines = take(url);
      if (!lines.isEmpty()) {
        exchange(node, lines);
      }
    } catch (Setback setback) {
      for (Line line : lines == null ? take(null) : lines) {
        finish(line, url, new Reply(null, setback.problem));
      }
    } finally {
      synchronized (this) {
        exchanges--;
        schedule();
      }
    }
  }

  /** Ends each line as it is answered, and throws what became of the rest. */
  private void exchange(Nodes.Choice node, List<Line> lines) throws Setback {
    var text = new ByteArrayOutputStream();
    long nowMs = Effort.nowMs();
    long longestMs = 1;
    for (Line line : lines) {
      long leftMs = Math.max(0, line.deadlineMs - nowMs);
      longestMs = Math.max(longestMs, leftMs);
      text.write(line.text, 0, line.text.length - 1);
      if (nowMs > line.hurriedFromMs) {
        text.writeBytes(",\"async\":true".getBytes(StandardCharsets.US_ASCII));
      }
      // So a call that outlasts this attempt is still named.
      String wait = ",\"wait_ms\":" + (1 + leftMs * 4 / 5) + "}\n";
      text.writeBytes(wait.getBytes(StandardCharsets.US_ASCII));
    }
    long deadlineMs = nowMs + longestMs;
    long waitMs = isCrowded() ? Math.min(longestMs, CROWDED_WAIT_MS) : longestMs;
    var message = new Transport.Message("/v1/batch", text.toByteArray(), NDJSON);
    Transport.Response response = transport.exchange(node, message, deadlineMs, waitMs);
    try (Body body = response.body()) {
      for (byte[] answer; (answer = body.line(deadlineMs)) != null; ) {
        JsonNode members = Json.parse(answer);
        int index = members.path("index").asInt(-1);
        if (index < 0 || index >= lines.size()) {
          throw new Setback(Problem.unanswered("this answers no line: " + members));
        }
        int status = members.path("status").asInt();
        boolean isGood = status == 200 || status == 202;
        Problem problem = isGood ? null : Problem.of(members, response.isProxied());
        Line line = lines.get(index);
        finish(line, node.url(), new Reply(members, problem, nowMs > line.hurriedFromMs));
      }
    }
    throw new Setback(Problem.unanswered(node.url() + " ended the stream before it answered"));
  }

  private void finish(Line line, String url, Reply reply) {
    if (reply.problem() != null && !line.end.isDone()) {
      transport.nodes.blame(url, reply.problem());
    }
    line.end.complete(reply);
  }
}
