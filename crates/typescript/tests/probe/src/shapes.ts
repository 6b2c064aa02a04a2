// Values of every kind, and tables with keys of every kind.

import { actor, type i32, type i64, method, type Range, Table, type u64, type u8, view } from "crankworks";

type Figure = { kind: "circle"; radius: number } | { kind: "path"; points: [i32, i32][] } | "nothing";

interface Tree {
  children: Tree[];
}

interface Everything {
  large: u64;
  least: i64;
  byte: u8;
  fraction: number;
  text: string;
  flag: boolean;
  optional?: string;
  nullable: u64 | null;
  figures: Figure[];
  counts: Record<string, bigint>;
  tree: Tree;
  /** Each of these fits the other's type too, but for one member. */
  loose: ({ left?: string } | { right?: string })[];
  anything: unknown;
}

/** Whatever fits one of these fits the first too. */
type Order = { item: string } | { wrap: { to: string }; item: string } | { item: string; count: number };

type Place = [string, i64];

@actor
export class Shapes {
  kept?: Everything;
  rows = new Table<Place, string>();

  @method keep(everything: Everything): void {
    this.kept = everything;
  }

  @view recall(): Everything | undefined {
    return this.kept;
  }

  @view length(text: string): number {
    return text.length;
  }

  @view names(counts: Record<string, number>): string[] {
    return Object.keys(counts).sort();
  }

  @view echo(orders: Order[]): Order[] {
    return orders;
  }

  /** Returns an object with a member that its type lacks. */
  @view noted(): Order[] {
    const order = { item: "a", wrap: { to: "b", paper: "red", bow: true }, note: "c" };
    return [order, { item: "d" }];
  }

  @method replace(): void {
    this.rows = new Table();
  }

  @method fill(places: Place[]): void {
    for (const place of places) this.rows.set(place, place.join());
  }

  @view list(range: Range<Place>): Place[] {
    return [...this.rows.keys(range)];
  }

  /** Removes the row after each one that it comes to, so it must see only every other. */
  @method thin(): string[] {
    const seen = [];
    for (const [[name, number], value] of this.rows) {
      seen.push(value);
      this.rows.delete([name, number + 1n]);
    }
    return seen;
  }
}

/** Begins with a row. */
@actor
export class Seeded {
  rows = new Table<string, u64>();

  constructor() {
    this.rows.set("first", 1n);
  }

  @method read(): void {}
}
