// What one part of an actor records apart from its assets.

/** The status of the home or of a branch. A branch has one for as long as it is open. */
export interface Status {
  /** Holds that were taken here, less those that were ended here. */
  holds: number;
  /** How many changes were asked for here since `since_ms`, or at a branch since it was last asked. */
  changes: number;
  /** When the home began to count. */
  since_ms: number;
  /** How many times the actor has split. At a branch, the split that it belongs to. */
  generation: number;
  /** The room that a branch has for an asset of which it has no account. */
  branch_room: bigint;
  /** At the home: the branches on the kernels below this number are not merged. */
  branches: number;
  /** How far a merge has got: the highest branch was told to close, or has sent some of its accounts and not all. */
  stage: "steady" | "merging" | "moving" | "recovering";
  /** How many pages of accounts the closing branch has sent or, at the home, how many of those have come. */
  pages: number;
  /** At the home: how many branches have yet to answer a probe, to say how busy they are or, in a recovery, that they are gone. */
  awaited_counts: number;
  /** The number of the last recovery from lost batches, or 0. A `destroy` takes such a number too. */
  recovery: number;
  /** At a home that is about to split: how much an asset must have for each branch to be worth handing out. */
  useful_share: bigint;
  /** At a home that is about to split: when it began to probe the kernels. */
  probed_ms: number;
  /** The last split before a `destroy`, which tells an actor from its predecessors. */
  ended: number;
}

export function newStatus(): Status {
  return { holds: 0, changes: 0, since_ms: 0, generation: 0, branch_room: 0n, branches: 0, stage: "steady", pages: 0, awaited_counts: 0, recovery: 0, useful_share: 0n, probed_ms: 0, ended: 0 };
}

/** What one branch may own or owe of one asset, in a cluster of so many kernels. Together they stay within 2^60. */
export function branchNetMax(kernels: number): bigint {
  return 1n << BigInt(60 - (32 - Math.clz32(kernels - 1)));
}

/** How much more room the home may give its branches, for an asset of which it has set so much aside. It keeps the rest for deposits. */
export function roomToGive({ branches, branch_room }: Status, incoming: bigint): bigint {
  const spare = (1n << 60n) - BigInt.asIntN(64, BigInt(branches) * branch_room + incoming);
  return spare > 0n ? spare : 0n;
}
