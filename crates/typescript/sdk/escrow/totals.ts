// Adding up what the parts of an actor own, for a combined read.
//
// The node reads all parts as they were at one moment. What a closing branch has sent is counted from its copies, until
// the home has it. All are read again if they cannot be of one moment.
//
// After lost batches, and until the actor has recovered, a read recounts: it adds up the changes that were made at each part.

import { writeValue } from "../runtime/codec.ts";
import { Ask, ask, begin, readVarint, seek, tell, writeByte, writeString, writeVarint } from "../runtime/wire.ts";
import { wrap } from "./account.ts";
import { ONLY, type Page, PART, type Part } from "./formats.ts";
import { inRange } from "./recovery.ts";
import { newStatus, type Status } from "./status.ts";
import * as store from "./store.ts";

/** The view that gives what a branch owns of one asset, or of all. */
export const VIEW = "escrow_part";
/** The same for a recount. */
export const RECOUNT_VIEW = "escrow_made";

interface Sum {
  holds: number;
  owned: Map<string, bigint>;
}

/** Reads one asset of the part that is running, or all. */
export function readPart(only: string | null): Part {
  const { generation, holds, pages } = store.status() ?? newStatus();
  const owned: Part["owned"] = [];
  for (const [asset, account] of only === null ? store.accounts() : [[only, store.account(only)] as const]) {
    if (account.owned !== 0n) owned.push([asset, account.owned]);
  }
  const sent = store.pages().map((page) => ({ ...page, owned: page.owned.filter(([asset]) => only === null || only === asset) }));
  return { generation, pages, sent, holds, owned };
}

/** The same for a recount: what the changes that were made at this part add up to, and the holds of its own tasks. */
export function readMade(isHome: boolean, only: string | null): Part {
  const sums = new Map(readPart(only).owned);
  for (const [asset, moved] of store.moved(only ?? "")) {
    if (only !== null && only !== asset) break;
    sums.set(asset, wrap((sums.get(asset) ?? 0n) + (isHome ? -moved : moved)));
  }
  const owned = [...sums].filter(([, amount]) => amount !== 0n);
  return { generation: 0, pages: 0, sent: [], holds: [...store.holds("")].length, owned };
}

/** What the whole actor owns. */
export function combine(only: string | null): Sum {
  let home = store.status() ?? newStatus();
  const kernels = unheardLoss();
  if (kernels > 0 || home.stage === "recovering") home = { ...newStatus(), branches: kernels || home.branches, stage: "recovering" };
  readBranches(home, only, false);
  const sum = addBranches(home, only);
  if (sum !== undefined) return sum;
  readBranches(home, only, true);
  throw new Error("the host does not return when it is to read again");
}

/** Gives nothing if they must be read again. */
function addBranches(home: Status, only: string | null): Sum | undefined {
  const own = home.stage === "recovering" ? readMade(true, only) : readPart(only), sum = { holds: own.holds, owned: new Map(own.owned) };
  const add = ({ holds, owned }: Part | Page) => {
    sum.holds += holds;
    for (const [asset, amount] of owned) {
      // A view that reads several totals is given all assets.
      if (only === null || only === asset) sum.owned.set(asset, wrap((sum.owned.get(asset) ?? 0n) + amount));
    }
  };
  for (let number = 0; number < home.branches; number++) {
    const part = branchResult(number);
    const taken = number + 1 === home.branches ? home.pages : 0;
    // Otherwise it has closed, or has yet to open. Whatever an earlier branch there owned has reached the home.
    const isOpen = part.generation === home.generation;
    const sent = part.sent.filter((page) => page.generation === home.generation);
    if (Math.max(isOpen ? part.pages : 0, ...sent.map((page) => page.number + 1)) < taken) return undefined;
    if (isOpen) add(part);
    sent.filter((page) => page.number >= taken).forEach(add);
  }
  if (home.stage === "recovering") sum.owned.forEach((amount, asset) => sum.owned.set(asset, inRange(amount)));
  return sum.owned.values().every((amount) => amount >= 0n) ? sum : undefined;
}

/** The number of kernels, if the kernel has yet to tell this actor of lost batches, and otherwise 0. */
function unheardLoss(): number {
  const start = begin(Ask.UnheardLoss);
  ask(start);
  const kernels = readVarint();
  seek(start);
  return kernels;
}

function readBranches(home: Status, only: string | null, again: boolean): void {
  const start = begin(Ask.ReadBranches);
  writeVarint(home.branches);
  writeString(home.stage === "recovering" ? RECOUNT_VIEW : VIEW);
  writeValue(ONLY, only, "asset");
  writeByte(again ? 1 : 0);
  tell(start);
}

function branchResult(number: number): Part {
  const start = begin(Ask.BranchResult);
  writeVarint(number);
  ask(start);
  const part = PART.read(0);
  seek(start);
  return part;
}
