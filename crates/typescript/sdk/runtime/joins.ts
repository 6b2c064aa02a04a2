// What `Promise.all`, `allSettled`, `race` and `any` do beyond the language.
//
// In a transaction, their bare calls go to the host together, which may make them side by side. In a workflow, each counts as
// one open await until it is decided. So whether an isolated method may write does not depend on the order of the replies.

import { Call } from "../call.ts";
import { beginAwait, endAwait, isMarked } from "./isolation.ts";
import { holdAnswer, Sleep } from "./task.ts";
import { isTransaction } from "./transaction.ts";

type Combinator = (this: PromiseConstructor, items: Iterable<unknown>) => Promise<unknown>;

for (const name of ["all", "allSettled", "race", "any"] as const) {
  const combine: Combinator = Promise[name], isRace = name === "race" || name === "any";
  Promise[name] = function (this: PromiseConstructor, items: Iterable<unknown>): any {
    if (!isTransaction && !isRace && !isMarked) return combine.call(this, items);
    const list = [...items];
    if (!isTransaction) return joinInWorkflow(this, combine, list, isRace);
    const areCalls = Call.makeTogether(list);
    return areCalls && name === "all" ? resultsOf(list as Call<unknown>[]) : combine.call(this, list);
  };
}

/** `Promise.all` of calls that have been made, without a promise for each. */
function resultsOf(calls: Call<unknown>[]): Promise<unknown[]> {
  const results: unknown[] = [];
  for (let nth = 0; nth < calls.length; nth++) {
    if (Call.make(calls[nth])) return Promise.reject(Call.outcomeOf(calls[nth]));
    results[nth] = Call.outcomeOf(calls[nth]);
  }
  return Promise.resolve(results);
}

/**
 * A bare call or sleep that is left over has no code after it, so it is no open await. A sleep that has lost a race does not hold
 * back the handler's answer either.
 */
function joinInWorkflow(owner: PromiseConstructor, combine: Combinator, list: unknown[], isRace: boolean): Promise<unknown> {
  const hasLoser = isRace && list.some((item) => item instanceof Sleep);
  const bare = (item: unknown) => (item instanceof Sleep ? item.joined(!isRace) : item instanceof Call ? Call.promiseOf(item) : item);
  let decided = combine.call(owner, list.map(bare));
  if (hasLoser) decided = holdAnswer(decided);
  if (!isMarked) return decided;
  beginAwait();
  return decided.finally(endAwait);
}
