// Making an actor consistent again after a kernel has given up batches. The home merges all branches at once, trusting
// none of its records, and then takes back all rights and forgets all holds.

import { scene } from "../runtime/scene.ts";
import { type Account, AMOUNT_MAX, newAccount } from "./account.ts";
import { newStatus, type Status } from "./status.ts";
import * as store from "./store.ts";

/** A sum below this has wrapped round from above 2^63 - 1. */
const WRAPPED_BELOW = -(1n << 62n);

/** At the home: its kernel says that batches were lost. An actor that has never split has no part in that. */
export function hearOfLoss(status: Status): void {
  if (status.generation > 0 || status.branches > 0) begin(status);
}

/** At the home: begins a recovery, in place of any that is under way. */
export function begin({ generation, recovery: last }: Status): void {
  const [recovery, branches] = [Math.max(scene.nowMs, last + 1, generation + 1), store.kernels()];
  store.sendBranches(0, branches, { surrender: { recovery } });
  store.setStatus({ ...newStatus(), generation, recovery, branches, stage: "recovering", awaited_counts: branches });
}

/** At a branch: sends the next of its accounts home and, once it has none, is gone and says so. */
export function surrender(number: number, recovery: number): void {
  for (const { number } of store.pages()) store.setPage(number, undefined);
  const [page, isLast] = store.firstPage(1);
  const accounts = page.map(([asset, { owned }]): [string, Partial<Account>] => {
    store.setAccount(asset, newAccount());
    return [asset, { owned }];
  });
  if (accounts.length > 0) store.sendHome({ absorb: { accounts, holds: null } });
  store.setStatus(isLast ? undefined : { ...newStatus(), stage: "moving" });
  if (isLast) store.sendHome({ surrendered: { recovery } });
  else store.sendBranches(number, number + 1, { surrender: { recovery } });
}

/** At the home: one more branch is gone. */
export function surrendered(status: Status, recovery: number): void {
  if (!isUnderWay(status, recovery) || status.awaited_counts === 0) return;
  status.awaited_counts--;
  store.setStatus(status);
  if (status.awaited_counts === 0) correct(status, recovery, "");
}

/** At the home: corrects the next accounts and, with the last, ends the recovery. */
export function correct(status: Status, recovery: number, from: string): void {
  if (!isUnderWay(status, recovery)) return;
  const [page, isLast] = store.firstPage(1, from);
  for (const [asset, { owned: sum }] of page) {
    const owned = sum < WRAPPED_BELOW ? AMOUNT_MAX : sum < 0n ? 0n : sum;
    if (owned !== sum) console.warn(`after lost batches, ${asset} added up to ${sum} and is now ${owned}`);
    store.setAccount(asset, { ...newAccount(), owned });
  }
  if (isLast) store.setStatus({ ...newStatus(), generation: recovery, recovery });
  else store.sendHome({ correct: { recovery, from: page[page.length - 1][0] } });
}

function isUnderWay(status: Status, recovery: number): boolean {
  return status.stage === "recovering" && status.recovery === recovery;
}
