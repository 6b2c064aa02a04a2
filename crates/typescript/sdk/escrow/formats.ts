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
  | { change: { action: Action; changes: Changes; lacking: number | null; recovery: number; split: number } }
  | { revert: { changes: Changes; recovery: number } }
  | { end_hold: { changes: Changes; commits: boolean; recovery: number } }
  | { commit_undoable: { changes: Changes; recovery: number } }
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
  | "recover";

export type ToBranch =
  | { probe: { probed_ms: number } }
  | { open: { generation: number; room: bigint; spend: [string, bigint][]; recalled: string[]; recovery: number; ended: number } }
  | { shares: { spend: [string, bigint][] } }
  | { grant: { asset: string; rights: Rights } }
  | { recall: { generation: number; asset: string } }
  | { count: { generation: number } }
  | { absorbed: { page: number } }
  | { destroyed: { ended: number } }
  | { surrender: { recovery: number; ended: number } }
  | Rebuild
  | "close"
  | "lost";

/** What a branch has last heard from its home. It keeps that when it closes. */
export interface Heard {
  /** The number of a split or a recovery. The branch's timers and changes name it. */
  split: number;
  ended: number;
}

/** What a closing branch has sent to the home in one message. Only the kernel reads it, to add up the parts. */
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

const [generation, recovery, ended, asset, changes] = [count, count, count, text, byAsset(amount)];
const rights = allOf({ spend: amount, room: amount });
const recall = allOf({ generation, awaited: count, until_ms: count, large_change: amount });
const account = someOf({ owned: amount, outgoing: amount, incoming: amount, recall });
const messages = someOf({
  change: allOf({ action: text, changes, lacking: nullable(count), recovery, split: generation }),
  revert: allOf({ changes, recovery }),
  end_hold: allOf({ changes, commits: flag, recovery }),
  commit_undoable: allOf({ changes, recovery }),
  abandon: allOf({ name: text, commits: flag }),
  probe: allOf({ probed_ms: count }),
  ready: allOf({ probed_ms: count }),
  open: allOf({ generation, room: amount, spend: byAsset(amount), recalled: { items: text }, recovery, ended }),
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
  destroyed: allOf({ ended }),
  surrender: allOf({ recovery, ended }),
  surrendered: allOf({ recovery }),
  report: allOf({ recovery, moved: changes, holds: { items: changes } }),
  rebuild: allOf({ recovery, step: text, from: text }),
  corrected: allOf({ words: text }),
});

export const ACCOUNT = compile(account);
const status = someOf({ holds: count, changes: count, since_ms: count, generation, branch_room: amount, branches: count, stage: text, pages: count, awaited_counts: count, recovery, useful_share: amount, probed_ms: count, ended });
export const STATUS = compile(status);
export const ANY_STATUS = compile(nullable(status));
export const HEARD = compile(allOf({ split: generation, ended }));
export const COUNT = compile(count);
export const NOTHING = compile({ type: "null" });
export const AMOUNT = compile(amount);
export const HELD = compile(allOf({ changes, recovery }));
export const MESSAGE = compile({ anyOf: [text, messages] });
export const VERDICT = compile(someOf({ Ok: count, Err: someOf({ short: text, overflow: text }) }));
export const PAGE = compile(allOf({ generation, number: count, holds: count, owned: byAsset(amount) }));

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
    probed_ms: status.probed_ms || undefined,
    ended: status.ended || undefined,
  };
}
