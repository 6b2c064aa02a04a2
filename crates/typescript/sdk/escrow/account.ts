// What one part of an actor records of one asset.

export const AMOUNT_MAX = (1n << 63n) - 1n;

/**
 * One part's share in one asset. The actor's amount is the sum of `owned` over its parts, whatever rights are on their way.
 * The three numbers wrap around, and what is computed from them is exact.
 */
export interface Account {
  /** The sum of the changes that were made at this part. */
  owned: bigint;
  /** How much of that this part may not spend. */
  outgoing: bigint;
  /** How much of its room against overflow it may not fill. */
  incoming: bigint;
  /** Set while the asset's rights are kept at the home. */
  recall: Recall | undefined;
}

/** The home has asked for all rights to an asset. A branch uses none of the fields. */
export interface Recall {
  /** The split in which it asked. In any other this recall means nothing. */
  generation: number;
  /** How many branches have yet to answer. */
  awaited: number;
  /** The rights stay at the home at least until then, so that a change that waits finds them. */
  until_ms: number;
  /** The size of a large recent change, to judge when the asset is plentiful again. */
  large_change: bigint;
}

/** How much of one asset may be taken out, and how much may be put in. */
export interface Rights {
  spend: bigint;
  room: bigint;
}

export function newAccount(): Account {
  return { owned: 0n, outgoing: 0n, incoming: 0n, recall: undefined };
}

export function newRecall(generation = 0, awaited = 0): Recall {
  return { generation, awaited, until_ms: 0, large_change: 0n };
}

export function wrap(amount: bigint): bigint {
  return BigInt.asIntN(64, amount);
}

/** The rights that are free here, at a part that began with so much room. */
export function freeRights({ owned, outgoing, incoming }: Account, baseRoom: bigint): Rights {
  return { spend: wrap(owned - outgoing), room: wrap(baseRoom - owned - incoming) };
}

export function allow(rights: Rights, change: bigint): boolean {
  return change < 0n ? change >= -rights.spend : change <= rights.room;
}

/** Makes a change that the rights allow. */
export function apply(account: Account, change: bigint): void {
  account.owned = wrap(account.owned + change);
}

/** Sets aside what a change needs: the asset if it is negative, room if it is positive. */
export function hold(account: Account, change: bigint): void {
  give(account, neededFor(change));
}

/** Frees what a hold set aside and, if it commits, makes its change. */
export function endHold(account: Account, change: bigint, commits: boolean): void {
  receive(account, neededFor(change));
  if (commits) apply(account, change);
}

export function give(account: Account, { spend, room }: Rights): void {
  account.outgoing = wrap(account.outgoing + spend);
  account.incoming = wrap(account.incoming + room);
}

export function receive(account: Account, { spend, room }: Rights): void {
  give(account, { spend: -spend, room: -room });
}

function neededFor(change: bigint): Rights {
  return change < 0n ? { spend: -change, room: 0n } : { spend: 0n, room: change };
}

/** How large a change is, in either direction. */
export function sizeOf(change: bigint): bigint {
  const size = change < 0n ? -change : change;
  return size < AMOUNT_MAX ? size : AMOUNT_MAX;
}

/** The largest of the recent sizes, after one more. An unusually large one is forgotten over the next few dozen. */
export function recentMax(before: bigint, size: bigint): bigint {
  const faded = before - before / 16n;
  return faded > size ? faded : size;
}
