// Saves a coarse walk from going through the same costly call again and again.
//
// A function that cannot wait writes no stale copy but those that it is given. So one that has been walked with the same old
// copies has been judged, and all that is left of a further call is what it reads.

import ts from "typescript";
import { callOpaque } from "./library.mjs";
import { ANY, opaque, reach, spent, tokenOf } from "./things.mjs";

/** A cheaper call is always walked, which is more exact. */
const COSTLY = 50_000;

export class Summaries {
  /** By function, and by the old copies that it was given: the `roots` that it read, and whether it `changes` its arguments. */
  #all = new Map();

  /** Gives a call's result, and has `enter` walk it if need be. */
  call(walk, node, asked, enter) {
    const { copies, source } = walk, memory = source.mayShare(node) ? walk.packages : opaque([]);
    const self = asked.self.filter((thing) => !thing.isActor), operands = [self, [memory], ...asked.given].map(reach);
    const isData = operands.flat().every((thing) => !thing.code && !thing.table && !thing.pull && !thing.inherited);
    if (!isData || ts.isClassLike(node) || node.asteriskToken || ts.findAncestor(node.parent, ts.isFunctionLike) || source.mayWait(node)) return enter();

    const oldIn = (things) => things.filter((thing) => thing.place?.read && !copies.isFresh(thing)).map((thing) => `${tokenOf(thing.place)}${copies.isUnwatched(thing)}`);
    const name = `${copies.isRepeat} ${operands.map((things) => [...new Set(oldIn(things))].sort()).join(" ")}`;
    const known = this.#all.get(node) ?? this.#all.set(node, new Map()).get(node), summary = known.get(name);
    if (summary) {
      const reads = [...summary.roots].flatMap((root) => copies.read(root, walk.fields.has(root) ? undefined : ANY));
      return callOpaque(walk, { node: asked.node, self, given: [...asked.given, reads] }, memory, summary.changes);
    }
    const size = () => reach([self, ...asked.given].flat().filter((thing) => !thing.place?.read)).length;
    const [workBefore, readsBefore, sizeBefore] = [spent(), copies.history.length, size()], result = enter();
    const roots = new Set(copies.history.slice(readsBefore).map(({ root }) => root));
    if (spent() - workBefore > COSTLY) known.set(name, { roots, changes: size() > sizeBefore });
    return result;
  }
}
