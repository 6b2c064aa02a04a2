/**
 * Write actors whose every delivery happens in one recorded order.
 *
 * An actor is an exported class marked {@link actor}. Its fields are its state, and {@link ctx} is
 * everything else that it can reach. `docs/guide/typescript.md` in the repository is the guide.
 *
 * @module
 */

export type { Call, Forward, Ref, Undone } from "./call.ts";
export { type Caller, ctx, type Location, type Timer } from "./context.ts";
export { type Amounts, type Escrow, type Hold, Refusal, type Totals, type Waiting } from "./escrow.ts";
export { ensure, Failure, type FailureKind } from "./failure.ts";
export type { FetchOptions, FetchResponse } from "./fetch.ts";
export type { i32, i64, u16, u32, u64, u8 } from "./integers.ts";
export { actor, type ActorOptions, atomic, foreign, grant, internal, isolated, method, overlapping, view } from "./marks.ts";
export { type Migration, migrations } from "./migration.ts";
export { type Secret, secret } from "./secret.ts";
export { type Key, type Range, Table } from "./table.ts";
export { type Leg, TransferRefusal } from "./transfer.ts";
export type {} from "./runtime/ambient.ts";
