// Actors that let nobody read their events, unless they are Eve's.

import { actor, ctx, internal, method, overlapping, Table, view } from "crankworks";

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

@actor({ split: true })
export class Hall {
  @method spread(): void {
    ctx.escrow.split();
  }

  @internal @overlapping async book(): Promise<void> {
    await ctx.escrow.apply({ booked: 1n });
    ctx.emit("booked", null);
  }

  @view static authorize_feed(): boolean {
    return true;
  }
}

@actor
export class Fan {
  @method writeToBoth([locker, tray, number]: [string, string, number]): void {
    ctx.emitTo(Locker, [locker], "letter", number);
    ctx.emitTo(Tray, [tray], "letter", number);
  }

  @method async dictate([writer, lockers, number]: [string, string[], number]): Promise<void> {
    await ctx.actor(Fan, writer).number([lockers, number]);
  }

  @method async passOn(locker: string): Promise<void> {
    await ctx.actor(Locker, locker).leave();
    await ctx.actor(Locker, locker).take("bob");
  }

  @method async dictateFirst([writer, locker]: [string, string]): Promise<void> {
    await ctx.actor(Fan, writer).number([[locker], 1]);
    ctx.actor(Fan, ctx.id).passOn(locker).send();
  }

  @method async passOnFirst([, locker]: [string, string]): Promise<void> {
    await this.passOn(locker);
    ctx.actor(Fan, ctx.id).number([[locker], 1]).send();
  }

  @method number([lockers, number]: [string[], number]): void {
    ctx.emitTo(Locker, lockers, "letter", number);
  }

  /** Passes two lockers to Bob, and has letters written to both at each stage. */
  @method async handOver([writer, first, second]: [string, string, string]): Promise<void> {
    const write = (lockers: string[], number: number) => ctx.actor(Fan, writer).number([lockers, number]);
    await write([first, second], 1);
    await write([second], 2);
    await ctx.actor(Locker, first).leave();
    await write([second, first], 3);
    await ctx.actor(Locker, first).take("bob");
    await ctx.actor(Locker, second).leave();
    await ctx.actor(Locker, second).take("bob");
    await write([first, second], 4);
  }

  @method cheer(): void {
    ctx.emit("cheered", null);
  }

  @method @overlapping async buy(hall: string): Promise<void> {
    await ctx.nearest(Hall, hall).book();
  }
}

@actor
export class Room {
  isOpen = false;

  @method announce(isOpen: boolean): void {
    this.isOpen = isOpen;
    ctx.emit(isOpen ? "opened" : "shut", null);
  }

  @method close(): void {
    ctx.emit("closed", null);
    ctx.destroy();
  }

  @view authorize_feed(): boolean {
    return this.isOpen;
  }
}

@actor
export class Deal {
  constructor(public isOpen: boolean) {}

  @method static announce(isOpen: boolean): Deal {
    ctx.emit(isOpen ? "opened" : "shut", null);
    return new Deal(isOpen);
  }

  @method close(): void {
    ctx.emit("closed", null);
    ctx.destroy();
  }

  @view authorize_feed(): boolean {
    return this.isOpen;
  }
}

@actor
export class Locker {
  readers = new Table<string, boolean>();

  @method take(reader: string): void {
    this.readers.set(reader, true);
    ctx.emit("taken", reader);
  }

  @method leave(): void {
    ctx.destroy();
    ctx.emit("left", null);
  }

  @view authorize_feed(): boolean {
    return this.readers.has("principal" in ctx.caller ? ctx.caller.principal : "");
  }
}

/** It has no guard. */
@actor
export class Tray {
  owner = "";

  @method take(owner: string): void {
    ctx.emit("taken", (this.owner = owner));
  }

  @method leave(): void {
    ctx.destroy();
  }
}
