// Marks that do not fit their methods. Each `error:` is part of what must be said of its line, and of the other lines nothing may be said.

import { actor, atomic, isolated, method, overlapping, view } from "crankworks";

@actor
export class Wallet {
  @method async plain(): Promise<void> {}
  @method @atomic({ fuel: 64 }) async large(): Promise<void> {}
  @method @isolated @overlapping async both(): Promise<void> {} // error: only one of
  @method @atomic @isolated async either(): Promise<void> {} // error: only one of
  @method @atomic({ fuel: 65 }) async greedy(): Promise<void> {} // error: from 1 to 64
  @method @atomic({ fuel: 0.5 }) async modest(): Promise<void> {} // error: from 1 to 64
  @isolated async helper(): Promise<void> {} // error: remove it
  @atomic async another(): Promise<void> {} // error: remove it
  @view @overlapping look(): void {} // error: remove it
}
