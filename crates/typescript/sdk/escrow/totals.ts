// Adding up what the parts of an actor own, for a combined read.
//
// The node reads all parts as they were at one moment. What a closing branch has sent is counted from its copies, until
// the home has it. All are read again during a recovery, and if they cannot be of one moment.

import { writeValue } from "../runtime/codec.ts";
import { Ask, ask, begin, seek, tell, writeByte, writeString, writeVarint } from "../runtime/wire.ts";
import { wrap } from "./account.ts";
import { ONLY, type Page, PART, type Part } from "./formats.ts";
import { newStatus, type Status } from "./status.ts";
import * as store from "./store.ts";

/** The view that gives what a branch owns of one asset, or of all. */
export const VIEW = "escrow_part";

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

/** The same, of the whole actor. */
export function combine(only: string | null): Sum {
  const home = store.status() ?? newStatus();
  readBranches(home, only, false);
  const sum = addBranches(home, only);
  if (sum !== undefined) return sum;
  readBranches(home, only, true);
  throw new Error("the host does not return when it is to read again");
}

/** Gives nothing if they must be read again. */
function addBranches(home: Status, only: string | null): Sum | undefined {
  if (home.stage === "recovering") return undefined;
  const own = readPart(only), sum = { holds: own.holds, owned: new Map(own.owned) };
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
  return sum.owned.values().every((amount) => amount >= 0n) ? sum : undefined;
}

function readBranches(home: Status, only: string | null, again: boolean): void {
  const start = begin(Ask.ReadBranches);
  writeVarint(home.branches);
  writeString(VIEW);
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
