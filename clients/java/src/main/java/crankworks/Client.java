package crankworks;

import com.fasterxml.jackson.databind.JsonNode;
import crankworks.Transport.Message;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A handle on a cluster, which threads should share. Its own threads are daemons, and end when idle.
 *
 * <p>A call is sent under one key, to one node after another, until it has a final answer or its
 * time is up. The outcome of a {@link CrankException} counts all of its attempts.
 */
public final class Client {
  /** A node lets each principal have at least 4,096 requests unanswered. */
  private static final int BATCH_WINDOW = 4_000;

  /** So many polls for calls that were sent are under way at most. */
  private static final int POLLS_MAX = 16;

  private final Transport transport;
  private final Gatherer gatherer;
  private final ScheduledThreadPoolExecutor polls;
  private final Duration timeout;

  /** The first request connects. */
  public Client(Config config) {
    Executor threads = Executors.newCachedThreadPool(Client::daemon);
    var timers = pool(1);
    timers.setRemoveOnCancelPolicy(true);
    polls = pool(POLLS_MAX);
    transport = new Transport(config.urls(), config.token(), config.tls(), threads);
    gatherer = new Gatherer(transport, threads, timers);
    timeout = null;
  }

  private Client(Client shared, Duration timeout) {
    transport = shared.transport;
    gatherer = shared.gatherer;
    polls = shared.polls;
    this.timeout = timeout;
  }

  private static ScheduledThreadPoolExecutor pool(int threads) {
    var pool = new ScheduledThreadPoolExecutor(threads, Client::daemon);
    pool.setKeepAliveTime(1, TimeUnit.MINUTES);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static Thread daemon(Runnable work) {
    var thread = new Thread(work, "crankworks");
    thread.setDaemon(true);
    return thread;
  }

  /**
   * The same connections, with a limit for each request. Without one, a call is awaited for as long
   * as it runs, and given up after 30 seconds without that word.
   */
  public Client withTimeout(Duration limit) {
    return new Client(this, limit);
  }

  /** Sends a call or a read, and waits for its end. The same key again gets its first answer. */
  public Answer send(Request request) throws CrankException {
    return sendAndAwait(new Sending(request, false));
  }

  /** The same without blocking. The future fails with a {@link CrankException}. */
  public CompletableFuture<Answer> sendAsync(Request request) {
    // On another thread, so that the caller's slow callback holds up no other answer.
    return start(new Sending(request, false))
        .thenComposeAsync(
            end ->
                end.error() == null
                    ? CompletableFuture.completedFuture(end.answer())
                    : CompletableFuture.failedFuture(end.error()));
  }

  /** Returns as soon as a call is saved, after which it is never lost. See {@link #await}. */
  public Receipt submit(Call call) throws CrankException {
    return sendAndAwait(new Sending(call, true)).receipt();
  }

  /** Sends many requests, which run in no set order. Lists how each ended, in the order given. */
  public List<End> batch(List<? extends Request> requests) {
    // All are written first, so that an argument that is not JSON throws before any has been sent.
    List<Sending> all = requests.stream().map(request -> new Sending(request, false)).toList();
    for (int index = 0; index < all.size() && !Thread.currentThread().isInterrupted(); index++) {
      start(all.get(index));
      if (index >= BATCH_WINDOW) {
        all.get(index - BATCH_WINDOW).await();
      }
    }
    return all.stream().map(Sending::await).toList();
  }

  /** Polls until the saved call with this {@link Receipt#request} has ended. */
  public Answer await(String request) throws CrankException {
    return poll(Transport.path("requests", request));
  }

  /**
   * The answer to the call that had a key, however long ago, if there was one. It runs nothing. An
   * exception that is refused or unknown says nothing of the call.
   */
  public Optional<Answer> lookUp(String type, String id, String key) throws CrankException {
    try {
      return Optional.of(poll(Transport.path("keys", type, id, key)));
    } catch (CrankException error) {
      if (error.problem().code().equals("unknown_request")) {
        return Optional.empty();
      }
      throw error;
    }
  }

  /**
   * Cancels a saved call, and returns once that has been undone. It is refused with {@code too_late}
   * if the call goes on, and with {@code already_ended} if that has ended otherwise.
   */
  public void cancel(String request) throws CrankException {
    command(Transport.path("requests", request, "cancel"), "{}");
  }

  /** The events for one actor, from all kernels. */
  public Feed feed(String type, String id) {
    return new Feed(transport, Transport.path("feeds", type, id), timeout);
  }

  /** Takes a snapshot, or a close. */
  public Snapshot takeSnapshot(boolean isClose) throws CrankException {
    JsonNode taken = command(Transport.path("snapshots"), "{\"close\":" + isClose + "}");
    return new Snapshot(
        taken.path("id").asText(), taken.path("time_ms").asLong(), taken.path("close").asBoolean());
  }

  /** Every delivery that a request caused, as {@code crank trace --json} gives it. For auditors. */
  public JsonNode trace(String request) throws CrankException {
    var message = new Message(Transport.path("history", "traces", request));
    return retry(Effort.Kind.READ, message, Effort.REPLAY_LIMIT_MS);
  }

  private CompletableFuture<End> start(Sending sending) {
    return sending.start(gatherer, this::pollOnce, timeout, transport.nodes.areSeveral());
  }

  private CompletableFuture<Gatherer.Reply> pollOnce(String request, long limitMs) {
    long deadlineMs = Effort.nowMs() + limitMs;
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            var message = new Message(Transport.path("requests", request));
            return new Gatherer.Reply(attempt(message, Math.max(1, deadlineMs - Effort.nowMs())), null);
          } catch (Setback setback) {
            return new Gatherer.Reply(null, setback.problem);
          }
        },
        polls);
  }

  private Answer sendAndAwait(Sending sending) throws CrankException {
    start(sending);
    End end = sending.await();
    if (end.error() != null) {
      // It was made on a thread of the client's, whose stack would tell the caller nothing.
      end.error().fillInStackTrace();
    }
    return end.get();
  }

  private Answer poll(String target) throws CrankException {
    return Answer.of(retry(Effort.Kind.POLL, new Message(target), Effort.ATTEMPT_LIMIT_MS));
  }

  private JsonNode command(String target, String order) throws CrankException {
    var headers = Map.of("Idempotency-Key", Call.newKey(), "Content-Type", "application/json");
    var message = new Message(target, order.getBytes(StandardCharsets.UTF_8), headers);
    return retry(Effort.Kind.NEW, message, Effort.ATTEMPT_LIMIT_MS);
  }

  private JsonNode retry(Effort.Kind kind, Message message, long longestMs) throws CrankException {
    var effort = new Effort(kind, null, timeout);
    while (true) {
      try {
        return attempt(message, effort.limitMs(longestMs, transport.nodes.areSeveral()));
      } catch (Setback setback) {
        effort.pause(setback.problem);
      }
    }
  }

  private JsonNode attempt(Message message, long limitMs) throws Setback {
    long deadlineMs = Effort.nowMs() + limitMs;
    Nodes.Choice node = transport.nodes.choose(limitMs);
    try {
      Transport.Response response = transport.exchange(node, message, deadlineMs, limitMs * 4 / 5);
      try (Body body = response.body()) {
        JsonNode members = Json.parse(body.all(deadlineMs));
        if (response.status() == 202) {
          throw new Setback(Problem.running(members));
        }
        return members;
      }
    } catch (Setback setback) {
      transport.nodes.blame(node.url(), setback.problem);
      throw setback;
    }
  }
}
