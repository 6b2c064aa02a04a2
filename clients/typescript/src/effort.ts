// All the attempts of one request: whether to make another, and what they come to together.

import { setTimeout as sleep } from "node:timers/promises";
import { CrankError, isOverload, type Problem, willPass } from "./answer.js";
import type { Sent } from "./request.js";

/** Nodes answer everything within ten seconds by default, so an attempt this old has been lost. */
const ATTEMPT_LIMIT_MS = 15_000;
/** The same for an answer that takes a replay, for which a node allows itself 30 seconds. */
const REPLAY_LIMIT_MS = 35_000;
/** A larger body may still have been on its way when an attempt was given up. */
const SMALL_BODY_BYTES = 16 << 10;
/** A node that says sooner than this that a call still runs is taken to be full. */
const FULL_WAIT_MS = 2000;
/**
 * The refusals that hold for every attempt of a request, whoever made it. A kernel looks the key up
 * before it reads the argument, so a request that it had saved would have got its first answer.
 */
const REFUSED_ALWAYS = ["bad_json", "bad_argument", "key_conflict"];
/** The refusals of a cancel that every attempt gets, also one whose answer was lost. */
const CANCEL_REFUSALS = ["too_late", "already_ended"];

export class Effort {
  #deadlineMs: number;
  #attemptBeganMs = performance.now();
  #running: Problem | undefined;
  #attempts = 0;
  #isLarge = false;
  #limitMs = ATTEMPT_LIMIT_MS;

  /**
   * A request with no key changes nothing, and so is never unknown. If the effort is patient, its time begins again
   * whenever the call is said to be running.
   */
  constructor(
    private readonly timeoutMs: number,
    private readonly sent: Sent = {},
    private mayBeSaved = false,
    private readonly isPatient = false,
  ) {
    this.#deadlineMs = performance.now() + timeoutMs;
  }

  /** Whether a node has said that the call is saved, and has not ended. */
  get wasRunning(): boolean {
    return this.#running !== undefined;
  }

  /** The call's name, once a node has said so. */
  get request(): string | undefined {
    return this.#running?.request;
  }

  /** With a large body, an attempt that has used all its time doubles that of the next. */
  carries(body: string | undefined): void {
    this.#isLarge ||= (body?.length ?? 0) > SMALL_BODY_BYTES;
  }

  attemptLimitMs(takesAReplay = false): number {
    return Math.max(1, Math.min(takesAReplay ? REPLAY_LIMIT_MS : this.#limitMs, this.#deadlineMs - performance.now()));
  }

  /** How many milliseconds to wait before the next attempt, or the error if there is to be none. */
  after(problem: Problem): number | CrankError {
    const { key, mayHaveOthers } = this.sent;
    this.mayBeSaved ||= problem.outcome === "unknown" && key !== undefined;
    const [nowMs, hasWaited] = [performance.now(), problem.status === 202 && key !== undefined];
    if (this.#isLarge && nowMs - this.#attemptBeganMs >= 0.9 * this.#limitMs) this.#limitMs *= 2;
    if (problem.status === 202) {
      this.#running = problem;
      if (this.isPatient) this.#deadlineMs = nowMs + this.timeoutMs;
    }
    if (hasWaited && nowMs - this.#attemptBeganMs >= Math.min(FULL_WAIT_MS, this.timeoutMs / 4) && nowMs < this.#deadlineMs) {
      [this.#attempts, this.#attemptBeganMs] = [0, nowMs];
      return 0;
    }
    // An election is over sooner than `Retry-After` can say. Overload is what retries prolong.
    const [firstMs, lastMs] = hasWaited || isOverload(problem) ? [400, 4000] : [8, 1000];
    const pauseMs = (Math.min(lastMs, firstMs * 1.5 ** this.#attempts++) * (1 + Math.random())) / 2;
    this.#attemptBeganMs = nowMs + pauseMs;
    if (willPass(problem) && nowMs + pauseMs < this.#deadlineMs) return pauseMs;
    if (this.#running) problem = willPass(problem) ? this.#running : { ...problem, request: this.#running.request };
    if (["failed", "stalled", "revoked"].includes(problem.outcome) || CANCEL_REFUSALS.includes(problem.code)) {
      return new CrankError(problem.outcome, problem, key);
    }
    // A refusal speaks only for its own attempt.
    const isUnknown = this.mayBeSaved || (mayHaveOthers && !REFUSED_ALWAYS.includes(problem.code));
    return new CrankError(isUnknown ? "unknown" : "refused", problem, key);
  }

  /** Waits until the next attempt is due, or throws. */
  async pause(problem: Problem, signal?: AbortSignal): Promise<void> {
    const next = this.after(problem);
    if (next instanceof CrankError) throw next;
    await sleep(next, undefined, { signal });
  }
}
