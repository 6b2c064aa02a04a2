// Callers that the app does not have. Each `error:` is part of what must be said of its line.

import { actor, internal } from "crankworks";

@actor
export class FrontDesk {
  @internal("front_desk") ring(): void {}
  @internal("FrontDesk") knock(): void {} // error: this app's types of actor are "front_desk"
}

@actor({ beside: FrontDesk }) export class Porter {}
@actor({ beside: "porter" }) export class Trolley {} // error: not itself placed beside another
