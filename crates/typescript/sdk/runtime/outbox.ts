// Puts a crank's messages in the order in which the handler wrote and sent them.
//
// In `Promise.all([wallet.credit(10), this.sweep()])` the helper sends its message before `Promise.all` sees the first.
// So while any call is written but not yet spent, the messages that are sent wait here, where it can still go before them.
// They leave when the crank ends, or before any ask to which their place could matter, such as an undo.

import { expectReply, type Waiter } from "./task.ts";
import { begin, paste, setBeforeOrderedAsk, tell } from "./wire.ts";

/** A message that the handler has sent, and the host has yet to hear of. */
export interface Message {
  /** Its call's number, from {@link noteWritten}. */
  written: number;
  to: string;
  ask: Uint8Array;
  waiter?: Waiter;
  /** The ask that attaches its undo. */
  undo?: Uint8Array;
}

let written = 0;
let unspent = 0;
let waiting: Message[] = [];
/** For each actor, the latest call to it that has left in this crank while another was unspent. */
let gone: Map<string, number> | undefined;

/** Numbers a new call. */
export function noteWritten(): number {
  unspent++;
  return written++;
}

export function noteSpent(): void {
  unspent--;
}

export function post(message: Message): void {
  waiting.push(message);
  if (unspent === 0) flush();
  else setBeforeOrderedAsk(flush);
}

/** Whether a call that was written after this one has already left for the same actor. */
export function isOvertaken(number: number, to: string): boolean {
  return number < (gone?.get(to) ?? 0);
}

/** Posts messages in this order, each ahead of those that wait and were written after it. */
export function postAhead(messages: Message[]): void {
  const later: Message[] = [];
  while (waiting.length > 0 && waiting.at(-1)!.written > messages[0].written) later.push(waiting.pop()!);
  for (const message of messages) {
    while (later.length > 0 && later.at(-1)!.written < message.written) waiting.push(later.pop()!);
    waiting.push(message);
  }
  while (later.length > 0) waiting.push(later.pop()!);
  setBeforeOrderedAsk(flush);
}

/** Lets all messages go, as the crank ends. */
export function close(): void {
  if (waiting.length > 0) flush();
  gone = undefined;
}

function flush(): void {
  setBeforeOrderedAsk(undefined);
  for (let place = 0; place < waiting.length; place++) {
    const { written, to, ask, waiter, undo } = waiting[place], start = begin();
    if (unspent > 0 && !isOvertaken(written, to)) (gone ??= new Map()).set(to, written);
    paste(ask);
    if (waiter === undefined) tell(start);
    else expectReply(start, waiter);
    if (undo === undefined) continue;
    paste(undo);
    tell(start);
  }
  waiting = [];
}
