package crankworks;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** All the attempts of one request: whether to make another, and what they come to together. */
final class Effort {
  /** Nodes answer everything within ten seconds by default, so an attempt this old has been lost. */
  static final long ATTEMPT_LIMIT_MS = 15_000;
  /** The same for an answer that takes a replay, for which a node allows itself 30 seconds. */
  static final long REPLAY_LIMIT_MS = 35_000;

  private static final long PATIENCE_MS = 30_000;
  /** A longer time could not be added to the clock. */
  private static final Duration FOR_EVER = Duration.ofDays(100_000);
  /** A node that says sooner than this that a call still runs is taken to be full. */
  private static final long FULL_WAIT_MS = 1_000;
  /** A kernel looks the key up before it reads the argument, so these hold for every attempt. */
  private static final List<String> REFUSED_ALWAYS =
      List.of("bad_json", "bad_argument", "key_conflict");
  /** The refusals of a cancel that every attempt gets, also one whose answer was lost. */
  private static final List<String> CANCEL_REFUSALS = List.of("too_late", "already_ended");

  /** What is known of a request before its first attempt. */
  enum Kind {
    /** It has no effect, and so is never unknown. */
    READ,
    /** Nobody else can have sent it. */
    NEW,
    /** The caller chose its key, and so may have sent it before. */
    GIVEN_KEY,
    /** It asks about a call that may have been saved. */
    POLL
  }

  private final Kind kind;
  private final String key;
  private final boolean isPatient;
  private final long timeoutMs;
  private long deadlineMs;
  private long attemptBeganMs = nowMs();
  private int attempts;
  private boolean mayBeSaved;
  private Problem running;

  /** Without a timeout, its time begins again whenever the call is said to be running. */
  Effort(Kind kind, String key, Duration timeout) {
    this.kind = kind;
    this.key = key;
    isPatient = timeout == null;
    timeoutMs = isPatient ? PATIENCE_MS : (timeout.compareTo(FOR_EVER) < 0 ? timeout : FOR_EVER).toMillis();
    deadlineMs = attemptBeganMs + timeoutMs;
    mayBeSaved = kind == Kind.POLL;
  }

  static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  /** How long the next attempt may take. A node that falls silent must leave time to try another. */
  long limitMs(long longestMs, boolean hasOtherNodes) {
    long shareMs = hasOtherNodes ? timeoutMs / 2 : timeoutMs;
    return Math.max(1, Math.min(Math.min(longestMs, shareMs), deadlineMs - nowMs()));
  }

  /** How long to wait before the next attempt. It throws if there is to be none. */
  long pauseMs(Problem problem) throws CrankException {
    long nowMs = nowMs();
    attempts++;
    mayBeSaved |= kind != Kind.READ && problem.outcome() == Outcome.UNKNOWN;
    if (problem.status() == 202) {
      running = problem;
      deadlineMs = isPatient ? nowMs + timeoutMs : deadlineMs;
    }
    long pauseMs = backoffMs(problem, nowMs);
    if (!problem.isTransient() || nowMs + pauseMs >= deadlineMs) {
      throw end(problem);
    }
    attemptBeganMs = nowMs + pauseMs;
    return pauseMs;
  }

  /** Waits until the next attempt is due. An interrupt ends the request, and stays set. */
  void pause(Problem problem) throws CrankException {
    try {
      Thread.sleep(pauseMs(problem));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw end(problem);
    }
  }

  /** An election is soon over, but overload is what retries prolong. */
  private long backoffMs(Problem problem, long nowMs) {
    boolean hasWaited = problem.status() == 202 && key != null;
    if (hasWaited && nowMs - attemptBeganMs >= Math.min(FULL_WAIT_MS, timeoutMs / 4)) {
      attempts = 0;
      return 0;
    }
    boolean isLate = hasWaited || (problem.status() == 504 && problem.code().equals("timeout"));
    boolean isOverload = isLate || problem.status() == 429;
    double grownMs = (isOverload ? 400 : 8) * Math.pow(1.5, attempts - 1);
    double longestMs = Math.min(isOverload ? 4_000 : 1_000, grownMs);
    return (long) (longestMs * ThreadLocalRandom.current().nextDouble(0.5, 1));
  }

  private CrankException end(Problem last) {
    Problem problem = last;
    if (running != null) {
      problem = last.isTransient() ? running : last.naming(running.request());
    }
    boolean hasRun = problem.outcome() != Outcome.REFUSED && problem.outcome() != Outcome.UNKNOWN;
    if (hasRun || CANCEL_REFUSALS.contains(problem.code())) {
      return new CrankException(problem.outcome(), problem, key);
    }
    // A refusal speaks only for its own attempt.
    boolean mayHaveOthers = kind == Kind.GIVEN_KEY && !REFUSED_ALWAYS.contains(problem.code());
    Outcome outcome = mayBeSaved || mayHaveOthers ? Outcome.UNKNOWN : Outcome.REFUSED;
    return new CrankException(outcome, problem, key);
  }
}
