// Adding up what the parts of an actor own, for a combined read.
//
// The node reads all parts as they were at one moment. All are read again if a branch was closing, or if a sum is
// negative, which means that the parts did not stand still.

import { writeValue } from "../runtime/codec.ts";
import { Ask, ask, begin, seek, tell, writeByte, writeString, writeVarint } from "../runtime/wire.ts";
import { wrap } from "./account.ts";
import { ONLY, PART, type Part } from "./formats.ts";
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
  const { generation, holds, stage } = store.status() ?? newStatus();
  const owned: Part["owned"] = [];
  for (const [asset, account] of only === null ? store.accounts() : [[only, store.account(only)] as const]) {
    if (account.owned !== 0n) owned.push([asset, account.owned]);
  }
  return { generation, is_moving: stage === "moving", holds, owned };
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
  const parts = Array.from({ length: home.branches }, (_, number) => branchResult(number));
  if (home.stage === "recovering") return undefined;
  const own = readPart(only), sum = { holds: own.holds, owned: new Map(own.owned) };
  for (const [number, part] of parts.entries()) {
    const isClosing = home.stage !== "steady" && number + 1 === home.branches;
    // It had yet to open. Whatever an earlier branch there owned has reached the home.
    if (part.generation !== home.generation && !isClosing) continue;
    if (part.generation !== home.generation || part.is_moving || own.is_moving) return undefined;
    sum.holds += part.holds;
    for (const [asset, amount] of part.owned) {
      // A view that reads several totals is given all assets.
      if (only === null || only === asset) sum.owned.set(asset, wrap((sum.owned.get(asset) ?? 0n) + amount));
    }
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
