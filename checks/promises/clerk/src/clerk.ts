// The teller's twin in TypeScript. It also keeps its tallies in records with number keys, and
// returns from some handlers while their work goes on.

import { actor, ctx, ensure, internal, method, overlapping, Table, type u32, view } from "crankworks";

interface Plan {
  tag: string;
  parts: Part[];
  sleep_ms: u32;
  fails: boolean;
}

interface Part {
  to: string;
  timeout_ms: u32;
  plan: Plan;
}

// The check builds a second version with these changed, whose messages this one would misread.
const toSend = (plan: Plan): Plan => plan;
const tagOf = (plan: Plan): string => plan.tag;

const DONE = 0;
const UNDONE = 1;
const TALLIES_PER_PAGE = 200;

@actor
export class Clerk {
  counts = new Table<string, Record<u32, u32>>();

  @method @overlapping async run(plan: Plan): Promise<void> {
    ctx.undoBy(ctx.me(Clerk).revert(toSend({ ...plan, parts: [] })), () => this.count(tagOf(plan), DONE));
    const rest = this.finish(plan);
    if (plan.parts.length !== 1) await rest;
  }

  @internal("clerk") revert(plan: Plan): void {
    this.count(tagOf(plan), UNDONE);
  }

  @view tally(tag: string): [u32, u32] {
    const counts = this.counts.get(tag) ?? {};
    return [counts[DONE] ?? 0, counts[UNDONE] ?? 0];
  }

  @view tallies(from: string): [string, [u32, u32]][] {
    const page = this.counts.entries({ from }).take(TALLIES_PER_PAGE).toArray();
    return page.map(([tag]) => [tag, this.tally(tag)]);
  }

  private async finish(plan: Plan): Promise<void> {
    await Promise.all(plan.parts.map((part) => ctx.actor(Clerk, part.to).run(toSend(part.plan)).timeout(part.timeout_ms)));
    if (plan.sleep_ms > 0) await ctx.sleep(plan.sleep_ms);
    ensure(!plan.fails, "it failed, as it was asked to");
  }

  private count(tag: string, what: u32): void {
    const counts = this.counts.get(tag) ?? {};
    this.counts.set(tag, { ...counts, [what]: (counts[what] ?? 0) + 1 });
  }
}
