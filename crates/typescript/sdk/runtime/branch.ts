// The names of branches, as `crank_abi::branch` defines them: `ada@branch-3` is the branch of `ada` on kernel 3.

import { fail } from "./blame.ts";

const MARK = "@branch-";

export function branchId(id: string, kernel: number): string {
  return `${id}${MARK}${kernel}`;
}

/** If this is a branch's id, the number of its kernel. */
export function branchOf(id: string): number | undefined {
  const place = id.lastIndexOf(MARK);
  if (place < 0) return undefined;
  const digits = id.slice(place + MARK.length), kernel = Number(digits) & 0xffff;
  return String(kernel) === digits ? kernel : undefined;
}

/** The id of the actor that an id belongs to: the id itself, unless it is a branch's. */
export function homeId(id: string): string {
  return !id.includes(MARK) || branchOf(id) === undefined ? id : id.slice(0, id.lastIndexOf(MARK));
}

/** An id may have come from a client, who must not reach a branch by naming it. */
export function refuseBranch(type: string, id: string): void {
  if (branchOf(id) === undefined) return;
  fail("violation", `${type}/${id} is the name of a branch; address ${type}/${homeId(id)} instead`);
}
