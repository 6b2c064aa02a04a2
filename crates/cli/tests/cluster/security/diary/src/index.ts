// An actor that lets nobody read its events, unless it is Eve's.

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
