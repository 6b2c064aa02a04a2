// How a handler says no, and how it learns that another did.

/** In the order of `crank_abi::FailureKind`. */
export const FAILURE_KINDS = [
  "error",
  "panic",
  "trap",
  "out_of_fuel",
  "violation",
  "bad_argument",
  "unknown_type",
  "unknown_method",
  "forbidden",
  "timeout",
  "stalled",
  "migration",
  "unsent",
  "conflict",
  "cancelled",
] as const;

/** What went wrong. `"error"` means that a handler said no, on purpose. */
export type FailureKind = (typeof FAILURE_KINDS)[number];

/**
 * What an awaited call throws if it fails.
 *
 * Throw one yourself to refuse a request: the caller gets the message as it is. Any other exception fails
 * the crank as well, and its message also says where in the source it came from.
 */
export class Failure extends Error {
  /**
   * Whether this came from a call to an actor that certainly changed nothing. That is not so if the call timed out or
   * stalled, or if it succeeded and its reply does not fit.
   */
  readonly leftNoEffect: boolean = false;

  constructor(message: string, readonly kind: FailureKind = "error") {
    super(message);
  }
}
Failure.prototype.name = "Failure";

/** Throws a {@link Failure} unless the condition holds. */
export function ensure(condition: unknown, message: string): asserts condition {
  if (!condition) throw new Failure(message);
}
