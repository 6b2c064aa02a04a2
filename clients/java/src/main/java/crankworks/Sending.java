package crankworks;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** One call or read, from its first attempt to its end. It keeps no thread while it waits. */
final class Sending {
  /** Asks once what became of a saved call. */
  interface Poller {
    CompletableFuture<Gatherer.Reply> poll(String request, long limitMs);
  }

  private final String key;
  private final Effort.Kind kind;
  private final boolean untilSaved;
  private final byte[] text;
  private final CompletableFuture<End> end = new CompletableFuture<>();
  /** The call's name, once it is polled for instead of sent again. */
  private volatile String saved;

  /** Throws IllegalArgumentException if the argument cannot be written as JSON. */
  Sending(Request request, boolean untilSaved) {
    this.untilSaved = untilSaved;
    Map<String, Object> members = new LinkedHashMap<>();
    if (request instanceof Call call) {
      key = call.key() == null ? Call.newKey() : call.key();
      kind = call.key() == null ? Effort.Kind.NEW : Effort.Kind.GIVEN_KEY;
      members.putAll(Map.of("type", call.type(), "id", call.id(), "method", call.method()));
      members.put("key", key);
      if (untilSaved) {
        members.put("async", true);
      }
      members.put("args", call.args());
      if (call.traceparent() != null) {
        members.put("traceparent", call.traceparent());
      }
    } else {
      Read read = (Read) request;
      key = null;
      kind = Effort.Kind.READ;
      members.putAll(Map.of("type", read.type(), "id", read.id(), "view", read.view()));
      members.put("args", read.args());
      if (read.minBatch() > 0) {
        members.put("min_batch", read.minBatch());
      }
    }
    text = Json.write(members);
  }

  CompletableFuture<End> start(Gatherer gatherer, Poller poller, Duration timeout, boolean hasOtherNodes) {
    attempt(gatherer, poller, new Effort(kind, key, timeout), hasOtherNodes);
    return end;
  }

  /** Waits for the end. An interrupt stops the attempts, and stays set. */
  End await() {
    try {
      return end.get();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      Outcome outcome = kind == Effort.Kind.READ ? Outcome.REFUSED : Outcome.UNKNOWN;
      Problem problem = Problem.unanswered("the thread was interrupted");
      end.complete(new End(null, new CrankException(outcome, problem, key)));
      return end.join();
    } catch (ExecutionException never) {
      throw new IllegalStateException(never);
    }
  }

  private void attempt(Gatherer gatherer, Poller poller, Effort effort, boolean hasOtherNodes) {
    if (!end.isDone()) {
      long limitMs = effort.limitMs(Effort.ATTEMPT_LIMIT_MS, hasOtherNodes);
      Runnable again = () -> attempt(gatherer, poller, effort, hasOtherNodes);
      boolean awaitsResult = key != null && !untilSaved;
      var told = saved == null ? gatherer.attempt(text, awaitsResult, limitMs) : poller.poll(saved, limitMs);
      told.thenAccept(reply -> take(reply, effort, again));
    }
  }

  private void take(Gatherer.Reply reply, Effort effort, Runnable again) {
    Problem problem = reply.problem();
    if (saved != null && problem != null && problem.code().equals("unknown_request")) {
      // A recovery has lost it, and its key has it run once.
      saved = null;
      again.run();
      return;
    }
    if (problem == null && !untilSaved && reply.members().path("status").asInt() == 202) {
      problem = Problem.running(reply.members());
      saved = reply.wasHurried() ? problem.request() : null;
    }
    if (problem == null) {
      end.complete(new End(Answer.of(reply.members()), null));
      return;
    }
    try {
      long pauseMs = effort.pauseMs(problem);
      CompletableFuture.delayedExecutor(pauseMs, TimeUnit.MILLISECONDS, Runnable::run).execute(again);
    } catch (CrankException error) {
      end.complete(new End(null, error));
    }
  }
}
