// The version of the app `diary` to which a rollback returns.

import { actor, view } from "crankworks";

@actor
export class Wall {
  @view static authorize_feed(): void {
    // It forbids nobody.
  }
}
