// The home: it keeps a reserve, hands rights out, recalls them, and alone may say no.

import { scene } from "../runtime/scene.ts";
import {
  type Account,
  allow,
  AMOUNT_MAX,
  apply,
  endHold,
  freeRights,
  give,
  hold,
  newRecall,
  type Recall,
  receive,
  type Rights,
  recentMax,
  sizeOf,
} from "./account.ts";
import { isPredecessors } from "./ending.ts";
import type { Action, Changes, ToHome, Verdict } from "./formats.ts";
import { Lifecycle } from "./lifecycle.ts";
import * as recovery from "./recovery.ts";
import { branchNetMax, roomToGive, newStatus } from "./status.ts";
import * as store from "./store.ts";

/** The least time for which a recalled asset stays at the home after it was last lacking. */
const STAY_HOME_MS = 100;
/** A branch that lacks room gets no more than enough for so many such changes, or this much. */
const TOP_UP_CHANGES = 1n << 10n, TOP_UP_ROOM_MIN = 1n << 40n;

/** Some changes that the home is to decide. */
export interface Request {
  action: Action;
  changes: Changes;
  /** The branch that asks, and the place of the change that it had no right to. */
  lacking?: { branch: number; place: number };
  /** The recovery under which a branch has asked. Under any other, the changes are left alone. */
  recovery?: number;
  /** The recovery under which the changes that these take back were made. */
  reverts?: number;
}

/** The home, for the length of one step. */
export class Home {
  private readonly status = store.status() ?? newStatus();

  /** The number of its last recovery. */
  get recovery(): number {
    return this.status.recovery;
  }

  /** Applies or holds all of the changes, or none. `"wait"` says that rights are on their way back: try again within `stayMs`. */
  attempt({ action, changes, lacking, reverts }: Request, stayMs: number): Verdict | "wait" {
    if (reverts !== undefined && isPredecessors(reverts, this.status.ended)) return { Ok: this.status.recovery };
    if (this.status.stage === "recovering") return "wait";
    const accounts = changes.map((change) => this.account(change[0]));
    if (!accounts.every((account, place) => allow(this.rights(account), changes[place][1]))) {
      store.setBookkeeping(true);
      const decision = this.refuseOrRecall(changes, accounts, stayMs);
      store.setBookkeeping(false);
      return decision;
    }
    accounts.forEach((account, place) => {
      const asset = changes[place][0], change = changes[place][1];
      (action === "apply" ? apply : hold)(account, change);
      if (account.recall !== undefined) this.handOutIfPlentiful(asset, account, account.recall, change);
      else if (lacking?.place === place) this.topUp(lacking.branch, asset, account, change);
      store.setAccount(asset, account);
    });
    if (action === "hold") this.status.holds++;
    new Lifecycle(this.status).countChange(changes);
    return { Ok: this.status.recovery };
  }

  /** Ends a hold that was set aside under the given recovery, wherever it was taken. */
  end(changes: Changes, commits: boolean, lastRecovery: number): void {
    // Its actor was destroyed, so it has ended before, in batches that are lost.
    if (isPredecessors(lastRecovery, this.status.ended)) return;
    const isCounted = this.status.recovery === lastRecovery;
    for (const [asset, change] of changes) {
      const account = this.account(asset);
      if (!isCounted) hold(account, change);
      endHold(account, change, commits);
      store.setAccount(asset, account);
    }
    if (isCounted) store.setStatus({ ...this.status, holds: this.status.holds - 1 });
    // Nothing was set aside for this change, so only a recovery can put the rights in order.
    else if (commits && this.status.stage !== "recovering") recovery.begin(this.status);
  }

  /** Adds to assets out of the home's own room, or adds nothing and names one for which that does not suffice. */
  deposit(amounts: Changes): string | undefined {
    const accounts = amounts.map(([asset]) => this.account(asset));
    // In a recovery, its rights mean nothing until the account is corrected.
    const hasRoom = (account: Account, amount: bigint) =>
      this.status.stage === "recovering" ? account.owned + amount <= AMOUNT_MAX : allow(this.rights(account), amount);
    const full = amounts.find(([, amount], place) => !hasRoom(accounts[place], amount));
    if (full !== undefined) return full[0];
    const last = amounts.length - 1;
    amounts.forEach(([asset, amount], place) => {
      // As in Rust, only the last write counts as an effect.
      if (last > 0 && (place === 0 || place === last)) store.setBookkeeping(place < last);
      apply(accounts[place], amount);
      store.setAccount(asset, accounts[place]);
    });
  }

  /** Acts on a message from a branch or a timer that needs no waiting. */
  hear(message: Exclude<ToHome, { change: unknown } | { revert: unknown } | { end_hold: unknown } | { commit_undoable: unknown } | { corrected: unknown }>): void {
    if (message === "lost") {
      recovery.hearOfLoss(this.status);
    } else if (message === "recover") {
      recovery.begin(this.status);
    } else if ("surrendered" in message) {
      recovery.surrendered(message.surrendered.recovery);
    } else if ("report" in message) {
      recovery.reported(message.report.recovery, message.report.moved, message.report.holds);
    } else if ("rebuild" in message) {
      recovery.rebuildHome(message.rebuild.recovery, message.rebuild.step, message.rebuild.from);
    } else if (this.status.stage === "recovering" && ("return" in message || "absorb" in message)) {
      // A recovery takes back all rights, and the branch will report what these accounts owned.
    } else if ("return" in message) {
      const { generation, asset, rights } = message.return, account = this.account(asset);
      receive(account, rights);
      if (account.recall?.generation === generation && account.recall.awaited > 0) account.recall.awaited--;
      store.setAccount(asset, account);
    } else if ("absorb" in message) {
      // Accounts that come outside a merge were asked for in lost batches.
      if (this.status.stage === "steady") return recovery.begin(this.status);
      for (const [asset, { owned = 0n, outgoing = 0n, incoming = 0n }] of message.absorb.accounts) {
        const account = this.account(asset);
        apply(account, owned);
        give(account, { spend: outgoing, room: incoming });
        // A recall that stayed would keep a row for an asset that the actor does not own, and views pay for each.
        if (this.status.branches === 1) account.recall = undefined;
        store.setAccount(asset, account);
        store.addMoved(this.status.ended, asset, owned);
      }
      new Lifecycle(this.status).absorbed(message.absorb.holds);
    } else if ("probe" in message) {
      new Lifecycle(this.status).probe(message.probe.probed_ms);
    } else if ("ready" in message) {
      new Lifecycle(this.status).ready(message.ready.probed_ms);
    } else if ("hand_out" in message) {
      new Lifecycle(this.status).handOut(message.hand_out.generation, message.hand_out.from, message.hand_out.left);
    } else if ("check_load" in message) {
      new Lifecycle(this.status).checkLoad(message.check_load.generation);
    } else {
      new Lifecycle(this.status).counted(message.counted.generation, message.counted.changes);
    }
  }

  /** An account, without a recall of an earlier split. */
  private account(asset: string): Account {
    const account = store.account(asset);
    if (this.status.branches === 0 || account.recall?.generation !== this.status.generation) account.recall = undefined;
    return account;
  }

  /** The home began with all room, less that of its branches. */
  private rights(account: Account): Rights {
    return freeRights(account, AMOUNT_MAX - BigInt(this.status.branches) * this.status.branch_room);
  }

  /** Whether all free rights to an asset are here, so that what the home lacks the actor lacks. It waits for no hold to end. */
  private hasAllRights(account: Account): boolean {
    return this.status.branches === 0 || (account.recall?.awaited === 0 && this.status.stage !== "moving");
  }

  private refuseOrRecall(changes: Changes, accounts: Account[], stayMs: number): Verdict | "wait" {
    const all = changes.map(([asset, change], place) => {
      const account = accounts[place];
      return { asset, change, account, isLacking: !allow(this.rights(account), change) };
    });
    const certain = all.find(({ account, isLacking }) => isLacking && this.hasAllRights(account));
    if (certain === undefined) {
      for (const { asset, account, change, isLacking } of all) {
        // An asset that has come stays too, or it could be handed out again before the others are here.
        if (account.recall !== undefined || isLacking) this.keepAtHome(asset, account, change, stayMs);
      }
      return "wait";
    }
    const { asset, account, change } = certain;
    if (account.recall !== undefined) this.keepAtHome(asset, account, change, 0);
    new Lifecycle(this.status).countRefusal();
    return { Err: change < 0n ? { short: asset } : { overflow: asset } };
  }

  /** Recalls an asset unless that is done, and keeps it here for the next try. */
  private keepAtHome(asset: string, account: Account, change: bigint, stayMs: number): void {
    const { generation, branches, stage } = this.status;
    // The last branch is sending all that it has, and a recall would only give it more to send.
    if (branches === 1 && stage === "moving") return;
    if (account.recall === undefined) store.sendBranches(0, branches, { recall: { generation, asset } });
    const recall = (account.recall ??= newRecall(generation, branches));
    recall.until_ms = Math.max(recall.until_ms, scene.nowMs + stayMs + STAY_HOME_MS);
    recall.large_change = recentMax(recall.large_change, sizeOf(change));
    store.setAccount(asset, account);
  }

  /** One branch's part of the half of the reserve that the home would hand out. */
  private share(account: Account): Rights | undefined {
    const { branches, stage } = this.status;
    if (branches === 0 || stage !== "steady") return undefined;
    const [{ spend, room }, parts] = [this.rights(account), BigInt(2 * branches)];
    const spare = roomToGive(this.status, account.incoming) / BigInt(branches);
    return { spend: spend / parts, room: least(least(room / parts, spare), branchNetMax(branches)) };
  }

  /** Gives a branch more of what it lacked, unless that would not pay for one such change. */
  private topUp(branch: number, asset: string, account: Account, change: bigint): void {
    const share = this.share(account);
    if (share === undefined || !allow(share, change)) return;
    const ample = change * TOP_UP_CHANGES > TOP_UP_ROOM_MIN ? change * TOP_UP_CHANGES : TOP_UP_ROOM_MIN;
    const rights = change < 0n ? { ...share, room: 0n } : { spend: 0n, room: least(share.room, ample) };
    give(account, rights);
    store.sendBranches(branch, branch + 1, { grant: { asset, rights } });
  }

  /** Ends a recall once every branch can have enough for a large change in either direction. */
  private handOutIfPlentiful(asset: string, account: Account, recall: Recall, change: bigint): void {
    const [rights, { branches }] = [this.share(account), this.status];
    if (rights === undefined) return;
    recall.large_change = recentMax(recall.large_change, sizeOf(change));
    if (least(rights.spend, rights.room) < recall.large_change || recall.awaited > 0 || scene.nowMs < recall.until_ms) return;
    account.recall = undefined;
    give(account, { spend: BigInt(branches) * rights.spend, room: BigInt(branches) * rights.room });
    store.sendBranches(0, branches, { grant: { asset, rights } });
  }
}

function least(one: bigint, other: bigint): bigint {
  return one < other ? one : other;
}
