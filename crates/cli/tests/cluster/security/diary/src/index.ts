// Actors that let nobody read their events, unless they are Eve's.

import { actor, ctx, method, view } from "crankworks";

@actor
export class Diary {
  @method write(): void {
    ctx.emit("written", null);
  }

  @view static authorize_feed(): boolean {
    return ctx.id === "eve";
  }
}

@actor
export class Club {
  @method write(): void {
    ctx.emit("written", null);
  }

  @view static authorize_feed(): boolean | undefined {
    if (ctx.id === "broken") throw new Error("the list of members is lost");
    return ctx.id === "eve" ? true : undefined;
  }
}

@actor
export class Wall {
  @view static authorize_feed(): void {
    // It forbids nobody.
  }
}
