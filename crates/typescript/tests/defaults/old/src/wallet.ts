import { actor, method } from "crankworks";

@actor
export class Wallet {
  way = "";
  opened = new Date().toISOString();
  expiry = Date.parse(this.opened) + Date.now();

  @method choose(way: string): void {
    this.way = way;
  }

  @method describe(): string {
    return this.opened;
  }
}
