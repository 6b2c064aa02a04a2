// The replies that a handler waits for.
//
// Nothing here is saved on purpose. When a handler waits, the host keeps the guest's memory, with the
// engine's heap and every suspended function in it, and puts it back before the next reply is delivered.

import { Failure, FAILURE_KINDS } from "../failure.ts";
import { Misfit } from "./cbor.ts";
import { type Codec, readValue } from "./codec.ts";
import { ask, readByte, readString, readVarint, seek } from "./wire.ts";

interface Waiter {
  resolve(value: any): void;
  reject(failure: Failure): void;
  /** A sleep has none. */
  result: Codec | undefined;
}

/** By the id of the call or sleep. */
const waiters = new Map<number, Waiter>();

/** Puts the ask that began there, for a call or a sleep. */
export function awaitReply(start: number, result: Codec | undefined): Promise<any> {
  ask(start);
  const call = readVarint();
  seek(start);
  return new Promise((resolve, reject) => void waiters.set(call, { resolve, reject, result }));
}

/** Hands the reply at the cursor to whoever awaits it, who runs only once the cursor has moved on. */
export function deliver(): void {
  const call = readVarint();
  const { resolve, reject, result } = waiters.get(call)!;
  waiters.delete(call);
  if (readByte() === 1) {
    const kind = FAILURE_KINDS[readVarint()] ?? "error";
    return reject(Object.assign(new Failure(readString(), kind), { leftNoEffect: kind !== "timeout" && kind !== "stalled" }));
  }
  try {
    resolve(result && readValue(result));
  } catch (error) {
    if (!(error instanceof Misfit)) throw error;
    // Not "error", which would say that the callee refused and did nothing.
    reject(new Failure(`the reply does not fit: ${error}`, "violation"));
  }
}

export function isWaiting(): boolean {
  return waiters.size > 0;
}
