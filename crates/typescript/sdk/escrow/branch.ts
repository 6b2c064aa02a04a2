// A branch: it makes the changes that it has the rights to, and never says no. It need not be open: messages may
// come after it has closed.

import { type Account, allow, apply, endHold, freeRights, give, hold, newAccount, newRecall, receive, type Rights } from "./account.ts";
import { clear } from "./ending.ts";
import { type Action, type Changes, shortAccount, type ToBranch } from "./formats.ts";
import { rebuildBranch, stop, surrender } from "./recovery.ts";
import { branchNetMax, newStatus, type Status } from "./status.ts";
import * as store from "./store.ts";

/** A branch leaves some changes to the home. `lacking` is the place of one that it had no right to, if that is why. */
export interface AskHome {
  lacking: number | null;
}

const ASK_HOME: AskHome = { lacking: null };
/** The limit in the largest cluster. */
const LEAST_NET_MAX = branchNetMax(1 << 16);
/** What the results of all branches may have in one read, and what one result may have. */
const [READ_BYTES_MAX, RESULT_BYTES_MAX] = [14 << 20, 1 << 20];
/** The longest name that fits the key of what was moved. A zero byte counts twice. */
const NAME_BYTES_MAX = 1014;

/** Applies or holds all of the changes, and gives the number of the last recovery, or writes nothing. */
export function attempt(action: Action, changes: Changes): AskHome | { Ok: number } {
  const status = store.status(), accounts: Account[] = [];
  if (status?.stage !== "steady") return ASK_HOME;
  for (let place = 0; place < changes.length; place++) {
    const account = store.account(changes[place][0]), change = changes[place][1];
    if (!allow(freeRights(account, status.branch_room), change)) return { lacking: place };
    (action === "apply" ? apply : hold)(account, change);
    accounts.push(account);
  }
  status.changes++;
  if (action === "hold") status.holds++;
  return save(status, changes, accounts, action === "apply") ?? { Ok: status.recovery };
}

/**
 * Ends a hold, wherever it was taken, or writes nothing. That frees rights, which a branch may not gain to an asset
 * that was recalled: the home would not know of them, and could refuse a change that the actor can afford.
 */
export function end(changes: Changes, commits: boolean, recovery: number): AskHome | undefined {
  const status = store.status(), accounts: Account[] = [];
  if (status?.stage !== "steady" || status.recovery !== recovery) return ASK_HOME;
  for (const [asset, change] of changes) {
    const account = store.account(asset);
    if (account.recall !== undefined) return ASK_HOME;
    endHold(account, change, commits);
    accounts.push(account);
  }
  status.holds--;
  return save(status, changes, accounts, commits);
}

/** Acts on a one-way message from the home. */
export function hear(number: number, message: ToBranch): void {
  if (message === "close") {
    close(number);
  } else if (message === "lost") {
    stop();
  } else if ("destroyed" in message) {
    clear(message.destroyed.ended);
  } else if ("rebuild" in message) {
    rebuildBranch(number, message.rebuild.recovery, message.rebuild.step, message.rebuild.from);
  } else if ("surrender" in message) {
    surrender(number, message.surrender.recovery, message.surrender.ended);
  } else if ("probe" in message) {
    store.sendHome({ ready: message.probe });
  } else if ("open" in message) {
    // Only lost batches can have an open branch opened again.
    if (store.status() !== undefined) return stop();
    const { generation, room, spend, recalled, recovery, ended } = message.open;
    store.setHeard({ split: generation, ended });
    store.setStatus({ ...newStatus(), generation, recovery, ended, branch_room: room });
    takeShares(spend);
    for (const asset of recalled) store.setAccount(asset, { ...newAccount(), incoming: room, recall: newRecall() });
  } else if ("absorbed" in message) {
    store.setPage(message.absorbed.page, undefined);
  } else if ("shares" in message) {
    takeShares(message.shares.spend);
  } else if ("grant" in message) {
    const { asset, rights } = message.grant;
    const account = { ...store.account(asset), recall: undefined };
    receive(account, rights);
    store.setAccount(asset, account);
  } else if ("recall" in message) {
    const { generation, asset } = message.recall;
    store.sendHome({ return: { generation, asset, rights: giveUp(asset) } });
  } else {
    const [{ generation }, status] = [message.count, store.status()];
    if (status === undefined) return;
    store.setStatus({ ...status, changes: 0 });
    store.sendHome({ counted: { generation, changes: status.changes } });
  }
}

function takeShares(shares: [string, bigint][]): void {
  for (const [asset, spend] of shares) {
    const account = store.account(asset);
    receive(account, { spend, room: 0n });
    store.setAccount(asset, account);
  }
}

/**
 * Counts the assets that these changes have given it or left it without, unless a read could not carry them.
 * Those that it has moved in earlier splits still count, since a recount reads them.
 */
function countNames(ended: number, changes: Changes, accounts: Account[]): boolean {
  let added = 0;
  for (let place = 0; place < changes.length; place++) {
    const { owned } = accounts[place], sign = owned === changes[place][1] ? 1 : owned === 0n ? -1 : 0;
    if (sign === 0) continue;
    const asset = changes[place][0], length = store.byteLength(asset);
    if (2 * length > NAME_BYTES_MAX && length + asset.split("\0").length - 1 > NAME_BYTES_MAX) return false;
    if (store.moved(ended, asset) === 0n) added += sign * (length + store.AMOUNT_BYTES);
  }
  if (added === 0) return true;
  const bytes = Math.max(store.nameBytes(ended) + added, 0);
  // A sixty-fourth is left for the rest of the result.
  if (added > 0 && bytes > (Math.min(READ_BYTES_MAX / store.kernels(), RESULT_BYTES_MAX) >> 6) * 63) return false;
  store.setNameBytes(ended, bytes);
  return true;
}

/** Writes the accounts, in which the changes were made or only held, or writes nothing. */
function save(status: Status, changes: Changes, accounts: Account[], areMade: boolean): AskHome | undefined {
  // Nearly every sum is within the limit of the largest cluster, which saves asking for this one's.
  const isWithin = (limit: bigint) => accounts.every(({ owned }) => owned <= limit && -owned <= limit);
  if (!isWithin(LEAST_NET_MAX) && !isWithin(branchNetMax(store.kernels()))) return ASK_HOME;
  if (areMade && !countNames(status.ended, changes, accounts)) return ASK_HOME;
  accounts.forEach((account, place) => store.setAccount(changes[place][0], account));
  store.setStatus(status);
}

/** Takes all free rights to an asset out of this branch. One that is gone has none. */
function giveUp(asset: string): Rights {
  const status = store.status();
  if (status === undefined) return { spend: 0n, room: 0n };
  const account = { ...store.account(asset), recall: newRecall() };
  const rights = freeRights(account, status.branch_room);
  give(account, rights);
  store.setAccount(asset, account);
  return rights;
}

/** Holds that are still open go to the home with the accounts, so this waits for nothing. */
function close(number: number): void {
  const status = store.status();
  if (status === undefined || status.stage === "recovering") return;
  const [page, isLast] = store.firstPage(1);
  const accounts = page.map(([asset, account]): [string, Partial<Account>] => {
    store.handOver(status.ended, asset, account.owned);
    account.recall = undefined;
    return [asset, shortAccount(account)];
  });
  const owned = page.filter(([, { owned }]) => owned !== 0n).map(([asset, { owned }]): [string, bigint] => [asset, owned]);
  store.setPage(status.pages, { generation: status.generation, number: status.pages, holds: isLast ? status.holds : 0, owned });
  store.sendHome({ absorb: { accounts, holds: isLast ? status.holds : null } });
  store.setStatus(isLast ? undefined : { ...status, stage: "moving", pages: status.pages + 1 });
  if (!isLast) store.sendBranches(number, number + 1, "close");
}
