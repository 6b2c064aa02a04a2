// Lists whose order cannot be kept. Each `error:` is part of what must be said of its line, and of the other lines nothing
// may be said.

import { actor, ctx, isolated, method } from "crankworks";

const call = (id: string) => ctx.actor(Post, id).run([]);
const helper = async (id: string) => await call(id);
const both = (...lists: unknown[]) => Promise.all(lists.flat());

@actor
export class Post {
  @method @isolated async run(ids: string[]): Promise<void> {
    const mixed = [call("a"), helper("a")];
    await Promise.all(mixed); // error: write each call as `call.then()`
    await Promise.all(ids.map((id) => (id === "a" ? call(id) : helper(id)))); // error: would overtake
    await Promise.any([call("a"), ...ids.flatMap((id) => [call(id), helper(id)])]); // error: would overtake
    await Promise.all(ids.flatMap((id) => [call(id).then(), helper(id)]));
    await Promise.all([...ids.map(call), ...ids.map(helper)]);
    const hidden: unknown[] = [call("a"), helper("a")]; // error: would overtake
    await both([call("a"), ...ids.map(helper)]); // error: would overtake
    await both({ first: call("a"), second: helper("a") }); // error: would overtake
    await both(call("a"), helper("a")); // error: would overtake
    await both([helper("a"), call("a"), ctx.sleep(1)], hidden);
    const grown: unknown[] = [];
    grown.push(call("a"));
    grown.push(helper("a")); // error: would overtake
    await Promise.all(grown);
  }
}
