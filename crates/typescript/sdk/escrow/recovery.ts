// Making an actor consistent again after a kernel has given up batches. The home works it out anew from what each part
// knows first hand: the changes that were made there, and the holds of its own tasks.

import { scene } from "../runtime/scene.ts";
import { type Account, AMOUNT_MAX, apply, hold, newAccount, wrap } from "./account.ts";
import { isPredecessors } from "./ending.ts";
import type { Changes, Step } from "./formats.ts";
import { newStatus, type Status } from "./status.ts";
import * as store from "./store.ts";

/** A sum below this has wrapped round from above 2^63 - 1. */
const WRAPPED_BELOW = -(1n << 62n);
/** How many amounts one crank deals with. */
const PAGE_AMOUNTS = 100;

type Next = { step: Step; from: string } | undefined;

/** At the home: its kernel says that batches were lost. An actor that has never split has no part in that. */
export function hearOfLoss(status: Status): void {
  if (status.generation > 0 || status.branches > 0) begin(status);
  // The answers to a probe may be among what was lost.
  else if (status.awaited_counts > 0) store.setStatus({ ...status, awaited_counts: 0, probed_ms: 0 });
}

/** At a branch: the same. Its rights may be ones that it has since given back, so it uses none from now on. */
export function stop(): void {
  const status = store.status();
  if (status !== undefined) store.setStatus({ ...status, stage: "recovering" });
  store.sendHome("recover");
}

/** At the home: begins a recovery, in place of any that is under way. */
export function begin({ generation, recovery: last, ended }: Status): void {
  const [recovery, branches] = [Math.max(scene.nowMs, last + 1, generation + 1), store.kernels()];
  store.setStatus({ ...newStatus(), generation, recovery, branches, stage: "recovering", awaited_counts: branches, ended });
  rebuildHome(recovery, "accounts", "");
}

/** At the home: takes one page of a step, and has the next one follow. */
export function rebuildHome(recovery: number, step: Step, from: string): void {
  const status = underWay(recovery);
  if (status === undefined) return;
  let next: Next;
  if (step === "accounts") {
    const [accounts, rest] = page(store.accounts(from));
    for (const [asset, { owned }] of accounts) store.setAccount(asset, { ...newAccount(), owned });
    next = after(step, rest, "moved");
  } else if (step === "moved") {
    const [moved, rest] = page(store.movedFrom(status.ended, from));
    count(status, moved.map(([asset, amount]) => [asset, wrap(-amount)]), []);
    next = after(step, rest, "holds");
  } else if (step === "holds") {
    const [holds, rest] = renewHolds(recovery, status.ended, from);
    count(status, [], holds);
    if (rest === undefined) store.sendBranches(0, status.branches, { surrender: { recovery, ended: status.ended } });
    next = after(step, rest);
  } else {
    const [accounts, rest] = page(store.accounts(from));
    for (const [asset, account] of accounts) correct(asset, account);
    if (rest === undefined) store.setStatus({ ...newStatus(), holds: status.holds, generation: recovery, recovery, ended: status.ended });
    next = after(step, rest);
  }
  if (next !== undefined) store.sendHome({ rebuild: { recovery, ...next } });
}

/** At a branch: begins to tell the home all that it knows, and to close. */
export function surrender(number: number, recovery: number, ended: number): void {
  for (const { number } of store.pages()) store.setPage(number, undefined);
  store.setHeard({ split: recovery, ended });
  // Its accounts are another actor's if either end has lost a `destroy`.
  store.setStatus({ ...newStatus(), stage: "recovering", recovery, ended: store.status()?.ended ?? ended });
  rebuildBranch(number, recovery, "accounts", "");
}

/** At a branch: takes one page of a step, and has the next one follow. After the last it is gone, and says so. */
export function rebuildBranch(number: number, recovery: number, step: Step, from: string): void {
  const status = underWay(recovery), { ended } = store.heard();
  if (status === undefined) return;
  let moved: Changes = [], holds: Changes[] = [], rest: string | undefined, next: Next;
  if (step === "accounts") {
    const [accounts, rest] = page(store.accounts(from));
    for (const [asset, { owned }] of accounts) store.handOver(status.ended, asset, owned);
    next = after(step, rest, "moved");
  } else if (step === "moved") {
    [moved, rest] = page(store.movedFrom(ended, from));
    next = after(step, rest, "holds");
  } else {
    [holds, rest] = renewHolds(recovery, ended, from);
    next = after(step, rest);
  }
  if (moved.length > 0 || holds.length > 0) store.sendHome({ report: { recovery, moved, holds } });
  if (next !== undefined) return store.sendBranches(number, number + 1, { rebuild: { recovery, ...next } });
  store.setStatus(undefined);
  store.sendHome({ surrendered: { recovery } });
}

/** At the home: a branch names some of what it has moved, or of its holds. */
export function reported(recovery: number, moved: Changes, holds: Changes[]): void {
  const status = underWay(recovery);
  if (status !== undefined) count(status, moved, holds);
}

/** At the home: one more branch is gone. */
export function surrendered(recovery: number): void {
  const status = underWay(recovery);
  if (status === undefined || status.awaited_counts === 0) return;
  status.awaited_counts--;
  store.setStatus(status);
  if (status.awaited_counts === 0) rebuildHome(recovery, "amounts", "");
}

/** Adds amounts to the home's accounts, and sets aside what some holds need. */
function count(status: Status, moved: Changes, holds: Changes[]): void {
  for (const [asset, amount] of moved) {
    const account = store.account(asset);
    apply(account, amount);
    store.setAccount(asset, account);
    store.addMoved(status.ended, asset, amount);
  }
  for (const [asset, change] of holds.flat()) {
    const account = store.account(asset);
    hold(account, change);
    store.setAccount(asset, account);
  }
  store.setStatus({ ...status, holds: status.holds + holds.length });
}

/** Marks a page of this part's holds as counted. Gives their changes, and the name of the next. It drops those of a destroyed actor. */
function renewHolds(recovery: number, ended: number, from: string): [Changes[], string | undefined] {
  const [holds, rest] = page(store.holds(from), ({ changes }) => Math.max(changes.length, 1));
  const renewed: Changes[] = [];
  for (const [name, { changes, recovery: last }] of holds) {
    const isOpen = !isPredecessors(last, ended);
    store.setHold(name, isOpen ? { changes, recovery } : undefined);
    if (isOpen) renewed.push(changes);
  }
  return [renewed, rest];
}

/** Brings an amount into the range in which all holds can be committed. If it was not, that leaves a dead letter. */
function correct(asset: string, account: Account): void {
  const { owned: sum, outgoing, incoming } = account;
  const [least, most] = [outgoing > 0n ? outgoing : 0n, incoming > 0n ? AMOUNT_MAX - incoming : AMOUNT_MAX];
  const capped = sum < WRAPPED_BELOW || sum > most ? most : sum, owned = capped < least ? least : capped;
  if (owned === sum) return;
  store.setAccount(asset, { ...account, owned });
  store.setTimer(scene.nowMs, { corrected: { words: `after lost batches, ${asset} added up to ${sum} and is now ${owned}` } });
}

/** The first rows that fill a page, and the key of the next. */
function page<T>(rows: Iterable<[string, T]>, amountsIn = (_: T) => 1): [[string, T][], string | undefined] {
  const page: [string, T][] = [];
  let amounts = 0;
  for (const row of rows) {
    if (amounts >= PAGE_AMOUNTS) return [page, row[0]];
    amounts += amountsIn(row[1]);
    page.push(row);
  }
  return [page, undefined];
}

/** Where to go on: with the rest of a step, or else with the next. */
function after(step: Step, rest: string | undefined, next?: Step): Next {
  return rest !== undefined ? { step, from: rest } : next && { step: next, from: "" };
}

function underWay(recovery: number): Status | undefined {
  const status = store.status();
  return status?.stage === "recovering" && status.recovery === recovery ? status : undefined;
}
