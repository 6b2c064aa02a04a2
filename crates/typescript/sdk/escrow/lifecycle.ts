// When and how an actor splits and merges. The rule uses only counts of changes and batch time.

import { BRANCH_SUFFIX_BYTES_MAX } from "../runtime/branch.ts";
import { scene } from "../runtime/scene.ts";
import { type Account, AMOUNT_MAX, freeRights, give, newRecall, receive, recentMax, sizeOf } from "./account.ts";
import type { Changes } from "./formats.ts";
import { branchNetMax, newStatus, type Status } from "./status.ts";
import * as store from "./store.ts";

/** A whole actor's changes are counted over this long. */
const HOT_WINDOW_MS = 500;
/** A split actor's are counted over this long. */
const COOL_WINDOW_MS = 10_000;
/** It merges when its rate is this many times lower than the one that splits it. */
const COOL_RATIO = 8;
/** If the answers to a probe take longer, a kernel that answered early may have gone down since. */
const PROBE_MS_MAX = 5_000;
/** How many assets a split hands out at a time, and the pause between two such pages. */
const PAGE_SHARES = 50, PAGE_PAUSE_MS = 25;
/** The longest id that the kernel allows. */
const ID_BYTES_MAX = 255;

/** The home's part in splitting and merging. Each public method that changes the status ends by storing it. */
export class Lifecycle {
  constructor(private status: Status = store.status() ?? newStatus()) {}

  /** Splits the actor until `merge` is called, or says why not. */
  split(): string | undefined {
    const { branches, stage } = this.status;
    if (!canNameBranches()) return "has too long an id to split";
    if (branches > 0) return stage === "steady" ? "is already split" : "is in the middle of a merge; wait until that has ended";
    this.openBranches();
    store.setStatus(this.status);
  }

  /** Begins a merge, or says why not. */
  merge(): string | undefined {
    if (this.status.branches === 0) return "is not split";
    if (this.status.stage !== "steady") return "is already in the middle of a merge";
    this.closeHighestBranch();
    store.setStatus(this.status);
  }

  /** Counts a change, and begins a probe if the actor is hot. */
  countChange(changes: Changes): void {
    const { status } = this;
    if (status.branches === 0 && scene.nowMs - status.since_ms >= HOT_WINDOW_MS) this.countFromNow();
    const rate = ++status.changes * (1000 / HOT_WINDOW_MS), splitAbove = scene.type.splitAbove!;
    if (status.branches === 0 && rate > Math.floor(splitAbove / 2) && canNameBranches()) {
      // Assets have different units, so only the smallest amount of a change says anything of them all.
      const sizes = changes.map((change) => sizeOf(change[1]));
      status.useful_share = recentMax(status.useful_share, sizes.reduce((least, size) => (size < least ? size : least), sizes[0] ?? 0n));
      if (rate > splitAbove && !this.isProbing() && store.kernels() > 1) {
        [status.probed_ms, status.awaited_counts] = [scene.nowMs, store.kernels()];
        // A request is refused if its first crank sends to a kernel that is swamped, so this one does not.
        store.sendHome({ probe: { probed_ms: scene.nowMs } });
      }
    }
    store.setStatus(status);
  }

  probe(probedMs: number): void {
    if (!this.isProbing() || this.status.probed_ms !== probedMs) return;
    store.sendBranches(0, this.status.awaited_counts, { probe: { probed_ms: probedMs } });
  }

  /** One more kernel has answered a probe. With the last the actor splits, unless that has taken too long. */
  ready(probedMs: number): void {
    const { status } = this;
    if (!this.isProbing() || status.probed_ms !== probedMs) return;
    if (--status.awaited_counts === 0) {
      status.probed_ms = 0;
      if (scene.nowMs - probedMs <= PROBE_MS_MAX) {
        this.openBranches();
        this.checkLater();
      }
    }
    store.setStatus(status);
  }

  /** A refusal is work too, but alone it is no reason to split: only the home can refuse. */
  countRefusal(): void {
    if (this.status.branches === 0) return;
    this.status.changes++;
    store.setStatus(this.status);
  }

  /** Hands out the next page of a split, unless a merge or a recovery has begun. Nothing but speed depends on it. */
  handOut(generation: number, from: string, left: number): void {
    if (!this.isSteadyIn(generation)) return;
    const spend = this.giveShares(store.accounts(from).take(Math.min(left, PAGE_SHARES + 1)).toArray(), left);
    if (spend.length > 0) store.sendBranches(0, this.status.branches, { shares: { spend } });
  }

  checkLoad(generation: number): void {
    if (!this.isSteadyIn(generation)) return;
    this.status.awaited_counts = this.status.branches;
    store.sendBranches(0, this.status.branches, { count: { generation } });
    store.setStatus(this.status);
  }

  /** While a kernel is down its count does not come, so no merge begins that could not end. */
  counted(generation: number, changes: number): void {
    const { status } = this;
    if (!this.isSteadyIn(generation)) return;
    status.changes += changes;
    status.awaited_counts = Math.max(status.awaited_counts - 1, 0);
    if (status.awaited_counts === 0) {
      const cool = (scene.type.splitAbove! * (scene.nowMs - status.since_ms)) / (1000 * COOL_RATIO);
      if (status.changes <= cool) this.closeHighestBranch();
      else this.checkLater();
    }
    store.setStatus(status);
  }

  /** The highest branch has sent some of its accounts or, if its holds come too, the last of them. */
  absorbed(holds: number | null): void {
    const { status } = this;
    store.sendBranches(status.branches - 1, status.branches, { absorbed: { page: status.pages++ } });
    status.stage = "moving";
    if (holds !== null) {
      status.pages = 0;
      status.holds += holds;
      if (--status.branches > 0) this.closeHighestBranch();
      else this.status = { ...newStatus(), holds: status.holds, generation: status.generation, recovery: status.recovery, ended: status.ended };
    }
    store.setStatus(this.status);
  }

  /** Whether this is a whole actor that waits for the answers to a probe. */
  private isProbing(): boolean {
    return this.status.branches === 0 && this.status.awaited_counts > 0;
  }

  private isSteadyIn(generation: number): boolean {
    return this.status.branches > 0 && this.status.stage === "steady" && this.status.generation === generation;
  }

  private countFromNow(): void {
    this.status.since_ms = scene.nowMs;
    this.status.changes = 0;
    if (!this.isProbing()) this.status.useful_share = 0n;
  }

  private checkLater(): void {
    this.countFromNow();
    store.setTimer(scene.nowMs + COOL_WINDOW_MS, { check_load: { generation: this.status.generation } });
  }

  /**
   * Opens a branch on every kernel, and begins to hand out half of every asset, evenly. Every branch also gets room for
   * the assets that the actor does not own yet. That is safe only if all accounts were looked at.
   */
  private openBranches(): void {
    const [branches, generation] = [store.kernels(), this.status.generation + 1];
    const [accounts, isAll] = store.firstPage(branches);
    const [count, room] = [BigInt(branches), isAll ? branchNetMax(branches) : 0n];
    const { useful_share, recovery, ended } = this.status, recalled: string[] = [];
    Object.assign(this.status, { generation, branches, branch_room: room, useful_share: 0n, awaited_counts: 0, probed_ms: 0 });
    for (const [asset, account] of accounts) {
      const rights = freeRights(account, AMOUNT_MAX);
      if (rights.room < count * room || rights.spend / (2n * count) < useful_share) {
        // It is as if the branches had been given their room, and had returned it.
        receive(account, { spend: 0n, room: count * room });
        account.recall = newRecall(generation);
        store.setAccount(asset, account);
        recalled.push(asset);
      }
    }
    const spend = this.giveShares(accounts, accounts.length);
    store.sendBranches(0, branches, { open: { generation, room, spend, recalled, recovery, ended } });
  }

  /**
   * Gives up the branches' shares of one page of the `left` accounts, and says what each branch gets.
   * If there is an account after that page, it sets a timer to go on from there.
   */
  private giveShares(accounts: [string, Account][], left: number): [string, bigint][] {
    const [{ generation }, count] = [this.status, BigInt(this.status.branches)];
    if (accounts.length > PAGE_SHARES) {
      store.setTimer(scene.nowMs + PAGE_PAUSE_MS, { hand_out: { generation, from: accounts[PAGE_SHARES][0], left: left - PAGE_SHARES } });
    }
    const shares: [string, bigint][] = [];
    for (const [asset, account] of accounts.slice(0, PAGE_SHARES)) {
      const share = freeRights(account, 0n).spend / (2n * count);
      if (share > 0n && account.recall?.generation !== generation) {
        give(account, { spend: count * share, room: 0n });
        store.setAccount(asset, account);
        shares.push([asset, share]);
      }
    }
    return shares;
  }

  /** One at a time, so that the home's kernel has time for other work in between. */
  private closeHighestBranch(): void {
    this.status.stage = "merging";
    store.sendBranches(this.status.branches - 1, this.status.branches, "close");
  }
}

function canNameBranches(): boolean {
  return store.byteLength(scene.id) + BRANCH_SUFFIX_BYTES_MAX <= ID_BYTES_MAX;
}
