// The escrow's messages and rows, byte for byte as the Rust SDK writes them. The manifest has Rust's own schemas of them.
//
// The protocol relies on the order of messages between two vats. A grant reaches a branch before a later recall, and
// whatever a branch has sent reaches the home before its answer to that recall.

import { compile, type Schema } from "../runtime/codec.ts";
import type { Account, Rights } from "./account.ts";
import type { Status } from "./status.ts";

/** How much each of some assets is to change. None is named twice, and no amount is zero. */
export type Changes = [asset: string, change: bigint][];
export type Action = "apply" | "hold";

/** The home's answer to `change`: the number of its last recovery, which a hold must remember, or why it refuses. */
export type Verdict = { Ok: number } | { Err: { short: string } | { overflow: string } };

/** The argument of a split type's method `escrow`. `crates/sdk/src/escrow/message.rs` says what each asks for. */
export type Message = ToHome | ToBranch | { abandon: { name: string; commits: boolean } };

/** Which rows a recovery is going through. They come in this order. */
export type Step = "accounts" | "moved" | "holds" | "amounts";
type Rebuild = { rebuild: { recovery: number; step: Step; from: string } };

/** The row of an open hold, with the number of the recovery under which it is set aside. */
export interface Held {
  changes: Changes;
  recovery: number;
}

export type ToHome =
  | { change: { action: Action; changes: Changes; lacking: number | null; recovery: number } }
  | { revert: { changes: Changes } }
  | { end_hold: { changes: Changes; commits: boolean; recovery: number } }
  | { return: { generation: number; asset: string; rights: Rights } }
  | { probe: { probed_ms: number } }
  | { ready: { probed_ms: number } }
  | { hand_out: { generation: number; from: string; left: number } }
  | { check_load: { generation: number } }
  | { counted: { generation: number; changes: number } }
  | { absorb: { accounts: [string, Partial<Account>][]; holds: number | null } }
  | { surrendered: { recovery: number } }
  | { report: { recovery: number; moved: Changes; holds: Changes[] } }
  | Rebuild
  | { corrected: { words: string } }
  | "lost"
  | "cleared"
  | "recover";

export type ToBranch =
  | { probe: { probed_ms: number } }
  | { open: { generation: number; room: bigint; spend: [string, bigint][]; recalled: string[]; recovery: number } }
  | { shares: { spend: [string, bigint][] } }
  | { grant: { asset: string; rights: Rights } }
  | { recall: { generation: number; asset: string } }
  | { count: { generation: number } }
  | { absorbed: { page: number } }
  | { surrender: { recovery: number } }
  | Rebuild
  | "close"
  | "destroyed"
  | "lost";

/** What one part owns, as its view `escrow_part` gives it. */
export interface Part {
  /** The split that it belongs to, or 0 for a branch that is not open. */
  generation: number;
  /** How many pages of accounts it has sent to the home, while it has more. */
  pages: number;
  /** Those of them that the home may not have yet. */
  sent: Page[];
  holds: number;
  owned: [string, bigint][];
}

/** What a closing branch has sent to the home in one message. Only reads use it. */
export interface Page {
  generation: number;
  /** Its place among the branch's pages, from 0. */
  number: number;
  /** The branch's holds if it is the last, and otherwise 0. */
  holds: number;
  owned: [string, bigint][];
}

const [text, count, flag]: Schema[] = [{ type: "string" }, { type: "number" }, { type: "boolean" }];
const amount: Schema = { type: "integer", format: "int64" };
const nullable = (schema: Schema): Schema => ({ anyOf: [schema, { type: "null" }] });
const byAsset = (value: Schema): Schema => ({ items: { prefixItems: [text, value] } });
const allOf = (properties: Record<string, Schema>): Schema => ({ type: "object", properties, required: Object.keys(properties) });
const someOf = (properties: Record<string, Schema>): Schema => ({ type: "object", properties });

const [generation, recovery, asset, changes] = [count, count, text, byAsset(amount)];
const rights = allOf({ spend: amount, room: amount });
const recall = allOf({ generation, awaited: count, until_ms: count, large_change: amount });
const account = someOf({ owned: amount, outgoing: amount, incoming: amount, recall });
const messages = someOf({
  change: allOf({ action: text, changes, lacking: nullable(count), recovery }),
  revert: allOf({ changes }),
  end_hold: allOf({ changes, commits: flag, recovery }),
  abandon: allOf({ name: text, commits: flag }),
  probe: allOf({ probed_ms: count }),
  ready: allOf({ probed_ms: count }),
  open: allOf({ generation, room: amount, spend: byAsset(amount), recalled: { items: text }, recovery }),
  hand_out: allOf({ generation, from: text, left: count }),
  shares: allOf({ spend: byAsset(amount) }),
  grant: allOf({ asset, rights }),
  recall: allOf({ generation, asset }),
  return: allOf({ generation, asset, rights }),
  check_load: allOf({ generation }),
  count: allOf({ generation }),
  counted: allOf({ generation, changes: count }),
  absorb: allOf({ accounts: byAsset(account), holds: nullable(count) }),
  absorbed: allOf({ page: count }),
  surrender: allOf({ recovery }),
  surrendered: allOf({ recovery }),
  report: allOf({ recovery, moved: changes, holds: { items: changes } }),
  rebuild: allOf({ recovery, step: text, from: text }),
  corrected: allOf({ words: text }),
});

export const ACCOUNT = compile(account);
export const STATUS = compile(
  someOf({ holds: count, changes: count, since_ms: count, generation, branch_room: amount, branches: count, stage: text, pages: count, awaited_counts: count, recovery, useful_share: amount, owned_bytes: count, probed_ms: count, uncleared: count, ended: generation }),
);
export const AMOUNT = compile(amount);
export const HELD = compile(allOf({ changes, recovery }));
export const MESSAGE = compile({ anyOf: [text, messages] });
export const VERDICT = compile(someOf({ Ok: count, Err: someOf({ short: text, overflow: text }) }));
const page = allOf({ generation, number: count, holds: count, owned: byAsset(amount) });
export const PAGE = compile(page);
export const PART = compile(allOf({ generation, pages: count, sent: { items: page }, holds: count, owned: byAsset(amount) }));
/** The argument of `escrow_part`: one asset, or null for all. */
export const ONLY = compile(nullable(text));

/** An account as it is written, without the members that have their first value. */
export function shortAccount({ owned, outgoing, incoming, recall }: Account): Partial<Account> {
  return { owned, outgoing: outgoing || undefined, incoming: incoming || undefined, recall };
}

/** The same for a status. */
export function shortStatus(status: Status): Partial<Status> {
  return {
    holds: status.holds || undefined,
    changes: status.changes,
    since_ms: status.since_ms || undefined,
    generation: status.generation || undefined,
    branch_room: status.branch_room || undefined,
    branches: status.branches || undefined,
    stage: status.stage === "steady" ? undefined : status.stage,
    pages: status.pages || undefined,
    awaited_counts: status.awaited_counts || undefined,
    recovery: status.recovery || undefined,
    useful_share: status.useful_share || undefined,
    owned_bytes: status.owned_bytes || undefined,
    probed_ms: status.probed_ms || undefined,
    uncleared: status.uncleared || undefined,
    ended: status.ended || undefined,
  };
}
