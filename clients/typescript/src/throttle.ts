// Keeps a client's retries from feeding an overload.
//
// As in gRPC's retry throttling, refusals run up a debt that answers and time pay off, and no refused
// request is sent again while the debt is high. First attempts are never held back.

/** What a refusal adds to the debt. A retry counts as one until it is answered. */
const REFUSAL_MS = 5;
/** What an answer takes off, so that ten pay for one refusal. */
const ANSWER_MS = REFUSAL_MS / 10;
/** Retries wait while the debt is above this. It grows to twice as much at most. */
const TOLERATED_MS = 50 * REFUSAL_MS;

export class Throttle {
  /** When time will have paid off the debt. */
  #paidAtMs = 0;

  noteOverload(): void {
    const nowMs = performance.now();
    this.#paidAtMs = Math.min(Math.max(this.#paidAtMs, nowMs) + REFUSAL_MS, nowMs + 2 * TOLERATED_MS);
  }

  noteAnswer(wasRetry: boolean): void {
    this.#paidAtMs -= ANSWER_MS + (wasRetry ? REFUSAL_MS : 0);
  }

  /** Whether a refused request may be sent again now. If so, that is added to the debt. */
  takeRetry(): boolean {
    const isAllowed = this.#paidAtMs <= performance.now() + TOLERATED_MS;
    if (isAllowed) this.noteOverload();
    return isAllowed;
  }
}
