// Ordinary JavaScript on an actor's fields, in the arms of a join and outside one.

import { actor, ctx, isolated, method, overlapping, view } from "crankworks";

interface Bill {
  id: string;
  cents: number;
}

/** `bill` was read after the wait. Of `older`, one was read before the join, and one by each arm before its wait. */
type Operation = (payer: Payer, bill: Bill, older: Bill[]) => unknown;

const OPERATIONS: Record<string, Operation> = {
  indexOf: (it, bill) => it.bills.indexOf(bill),
  includes: (it, bill) => it.bills.includes(bill),
  same: (it, bill) => [Object.is(it.bills, it.bills), it.bills.map((each) => each === bill)],
  mapKey: (it, bill) => new Map(it.bills.map((each) => [each, each.id])).get(bill),
  setKey: (it) => new Set([...it.bills, ...it.bills]).size,
  older: (it, _, older) => older.some((each) => it.bills.includes(each)),
  spliceByIdentity: (it, bill) => it.bills.splice(it.bills.indexOf(bill), 1),
  spliceById: (it, bill) => it.bills.splice(it.bills.findIndex((each) => each.id === bill.id), 1),
  shift: (it) => it.bills.shift(),
  unshift: (it) => it.bills.unshift({ id: "new", cents: 0 }),
  sort: (it) => Object.is(it.bills.sort((one, other) => other.cents - one.cents), it.bills),
  reverseAndAssign: (it, bill) => [it.bills.reverse(), (bill.cents = 0)],
  filter: (it, bill) => (it.bills = it.bills.filter((each) => each !== bill)),
  spreadList: (it, bill) => (it.bills = [...it.bills, { ...bill }]),
  spreadObject: (it) => (it.book = { ...it.book }),
  storeRead: (it, bill) => [it.book.paid.push(bill), it.book.paid.indexOf(bill)],
  storeInField: (it, bill) => [(it.last = bill), it.bills.indexOf(it.last)],
  storeOlder: (it, _, [beforeJoin, ofFirstArm]) => [it.bills.push(beforeJoin!, ofFirstArm!), it.bills.includes(beforeJoin!), it.bills.includes(ofFirstArm!)],
  storeNew(it) {
    const made = { id: "new", cents: 0 };
    return [it.bills.push(made), it.bills.indexOf(made), made.cents++];
  },
};

const upTo = (length: number) => Array.from({ length }, (_, nth) => nth);

@actor
export class Payer {
  bills: Bill[] = ["a", "b", "c", "d"].map((id, nth) => ({ id, cents: 100 * nth }));
  book: { visits: { count: number }; paid: Bill[] } = { visits: { count: 0 }, paid: [] };
  last?: Bill;
  shares: Record<string, number> = {};

  @view operations(): string[] {
    return Object.keys(OPERATIONS);
  }

  @view stored(): string {
    return JSON.stringify([this.bills, this.book, this.last]);
  }

  /** Each arm reads the fields, waits while the others change them, and then changes them itself. */
  @method @overlapping async perform([operation, isJoined]: [string, boolean]): Promise<string[]> {
    const older = [this.bills[3]!], results: string[] = [], ids = ["a", "b", "c"];
    const arm = async (id: string, nth: number) => {
      const find = () => this.bills.find((it) => it.id === id)!;
      older.push(find());
      await ctx.sleep(100 * nth + this.book.visits.count);
      find().cents++;
      this.book.visits.count++;
      results.push(JSON.stringify([OPERATIONS[operation]!(this, find(), older)]));
      await ctx.sleep(1);
    };
    if (isJoined) await Promise.all(ids.map(arm));
    else for (const [nth, id] of ids.entries()) await arm(id, nth);
    return results;
  }

  @method @isolated async sumInGroups(groups: number): Promise<number> {
    for (const nth of upTo(200)) this.shares[`s${nth}`] = 1;
    const one = async (nth: number) => {
      const shares = this.shares[`s${nth}`]!;
      await ctx.sleep(1);
      return shares;
    };
    const all = await Promise.all(upTo(groups).map(() => Promise.all(upTo(10).map(one))));
    return all.flat().reduce((sum, it) => sum + it);
  }
}
