// What comes back: a result and where in the history it was given, or the reason for none.

import { parse } from "./json.js";

const OUTCOMES = ["refused", "failed", "stalled", "revoked", "unknown"] as const;
/** Besides 429 and 503, the refusals that a copy of a request can get just after another was admitted. */
const REFUSED_NOW = ["wrong_cluster", "token_expired", "token_revoked"];

/**
 * What became of a request. `refused` had no effect. `failed` left only what its code chose to keep, and if the problem is
 * `compensated`, whatever its own undos forgot. `stalled` waits for an operator. `revoked` was confirmed once, and a forced recovery took it back.
 * `unknown` may have taken effect: send it again with the same key to find out.
 */
export type Outcome = (typeof OUTCOMES)[number];

/** A place in a kernel's history. A call's also names the request and the batch's hash. */
export interface Receipt {
  kernel: number;
  batch: number;
  request?: string;
  hash?: string;
}

/** A call or read that succeeded. */
export interface Answer<T = unknown> extends Receipt {
  result: T;
  /** The result's bytes in hex, if JSON cannot hold it. */
  result_cbor?: string;
  /** Only for a read of a split actor: the batch that it reflects of each kernel that was read. */
  batches?: { kernel: number; batch: number }[];
}

/** What one attempt was told. */
export interface Problem extends Partial<Receipt> {
  /** 0 if no node said anything. */
  status: number;
  code: string;
  outcome: Outcome;
  /** With `failed`: a workflow's own undos took its effects back, which no node can check. */
  compensated?: true;
  detail: string;
}

/** A request that ended without a result. */
export class CrankError extends Error {
  override readonly name = "CrankError";
  /** The problem's. */
  readonly code: string;
  /** A call's name, if it is known to be saved. */
  readonly request?: string;

  constructor(
    /** Decide by this, which counts all of its attempts. */
    readonly outcome: Outcome,
    /** What the last attempt was told. */
    readonly problem: Problem,
    /** A call's key. */
    readonly key?: string,
  ) {
    super(`${outcome} (${problem.code}): ${problem.detail}`);
    this.code = problem.code;
    this.request = problem.request;
  }
}

/** Ends one attempt. Only an `Effort` may say what that means for the request. */
export class Setback extends Error {
  constructor(readonly problem: Problem) {
    super(problem.detail);
  }
}

export function unsent(detail: string): Problem {
  return { status: 0, code: "unreachable", outcome: "refused", detail };
}

export function unanswered(detail: string): Problem {
  return { status: 0, code: "unanswered", outcome: "unknown", detail };
}

/** What a 413, 414 or 431 with no words of a node's means. No other node would take it either. */
export function tooLarge(status: number): Problem {
  return { status, code: "too_large", outcome: "refused", detail: "the request is too long for the node, or for a proxy before it" };
}

export function running(request?: string): Problem {
  return { status: 202, code: "running", outcome: "unknown", detail: `request ${request} is saved, and has not ended`, request };
}

/** Whether another attempt may fare better. */
export function willPass(problem: Problem): boolean {
  const isMisdirected = problem.code === "wrong_cluster";
  const isUnknown = problem.outcome === "unknown" && problem.status !== 401;
  return isUnknown || [0, 429, 503].includes(problem.status) || isMisdirected;
}

/** Whether a node has more to do than it can. A full one also ends calls that wait with an early timeout. */
export function isOverload(problem: Problem): boolean {
  return problem.status === 429 || (problem.status === 504 && problem.code === "timeout");
}

/** A node's JSON object, which is known from a proxy's by having one of the given members. */
export function objectIn<T>(text: string, ...members: (keyof T & string)[]): T {
  try {
    const value = parse(text);
    if (members.some((it) => it in (value as object))) return value as T;
  } catch {
    // It is not JSON, or not an object.
  }
  throw new Setback(unanswered(`this is no answer of a node's: ${text.slice(0, 200)}`));
}

/** An error that names no outcome is a proxy's, which cannot know what the node did. */
export function problemIn(text: string, isProxied = false): Problem {
  const problem = objectIn<Problem>(text, "outcome");
  // The proxy may have sent the request to another node first. This speaks only for one copy.
  if (isProxied && ([429, 503].includes(problem.status) || REFUSED_NOW.includes(problem.code))) return { ...problem, outcome: "unknown" };
  return OUTCOMES.includes(problem.outcome) ? problem : unanswered(text.slice(0, 200));
}

/** The problem in what an attempt threw. Anything else is a bug, and is thrown on. */
export function problemOf(thrown: unknown): Problem {
  if (thrown instanceof Setback) return thrown.problem;
  throw thrown;
}
