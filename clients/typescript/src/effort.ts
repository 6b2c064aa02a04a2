// All the attempts of one request: whether to make another, and what they come to together.

import { setTimeout as sleep } from "node:timers/promises";
import { CrankError, isOverload, type Problem, willPass } from "./answer.js";
import type { Sent } from "./request.js";

/** Nodes answer everything within ten seconds by default, so an attempt this old has been lost. */
const ATTEMPT_LIMIT_MS = 15_000;
/**
 * The refusals that hold for every attempt of a request, whoever made it. A kernel looks the key up
 * before it reads the argument, so a request that it had saved would have got its first answer.
 */
const REFUSED_ALWAYS = ["bad_json", "bad_argument", "key_conflict"];
/** The refusals of a cancel that every attempt gets, also one whose answer was lost. */
const CANCEL_REFUSALS = ["too_late", "already_ended"];

export class Effort {
  readonly #deadlineMs: number;
  #attempts = 0;

  /** A request with no key changes nothing, and so is never unknown. */
  constructor(
    timeoutMs: number,
    private readonly sent: Sent = {},
    private mayBeSaved = false,
  ) {
    this.#deadlineMs = performance.now() + timeoutMs;
  }

  attemptLimitMs(): number {
    return Math.max(1, Math.min(ATTEMPT_LIMIT_MS, this.#deadlineMs - performance.now()));
  }

  /** How many milliseconds to wait before the next attempt, or the error if there is to be none. */
  after(problem: Problem): number | CrankError {
    const { key, mayHaveOthers } = this.sent;
    this.mayBeSaved ||= problem.outcome === "unknown" && key !== undefined;
    // An election is over sooner than `Retry-After` can say. Overload is what retries prolong.
    const [firstMs, lastMs] = isOverload(problem) ? [400, 4000] : [8, 1000];
    const pauseMs = (Math.min(lastMs, firstMs * 1.5 ** this.#attempts++) * (1 + Math.random())) / 2;
    if (willPass(problem) && performance.now() + pauseMs < this.#deadlineMs) return pauseMs;
    if (problem.outcome === "failed" || problem.outcome === "stalled" || CANCEL_REFUSALS.includes(problem.code)) {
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
