// Time and chance.

import { actor, ctx, internal, method, overlapping, type Timer, view } from "crankworks";

@actor
export class Clock {
  timer?: Timer;
  rung: string[] = [];

  @method now() {
    console.log("asked at", new Date(), { by: ctx.caller, large: 1n });
    ctx.emit("asked", { at: Date.now() });
    return { ms: Date.now(), date: new Date().getTime(), zone: new Date().getTimezoneOffset(), drawn: [Math.random(), Math.random()] };
  }

  @method @overlapping async nap(durationMs: number): Promise<number> {
    const before = Date.now();
    await ctx.sleep(durationMs);
    return new Date().getTime() - before;
  }

  /** Says whether it took the place of another. */
  @method alarm({ afterMs, label }: { afterMs: number; label: string }): boolean {
    const replaced = this.timer !== undefined && ctx.cancel(this.timer);
    this.timer = ctx.after(afterMs, ctx.me(Clock).ring(label));
    return replaced;
  }

  /** Gives a locale as a package might, unseen by the build. */
  @method static inTurkish([place, name]: [number, string]): unknown {
    const value: any = [new Date(0), 1234.5, 1234n, [1234.5], Uint16Array.of(1234), "i"][place];
    return name === "localeCompare" ? value[name]("j", "tr") : value[name]("tr");
  }

  @internal ring(label: string): void {
    this.rung.push(label);
  }

  @view rings(): string[] {
    return this.rung;
  }
}

/** Each begins with something that is different at every delivery. */
@actor
export class Stamp {
  made = Date.now();

  @method read(): void {}
}

@actor
export class Ticket {
  code = Math.random();

  @method read(): void {}
}

@actor
export class Claim {
  owner = ctx.caller;

  @method read(): void {}
}

/** It begins by setting a timer. */
@actor
export class Trial {
  ending: Timer = ctx.after(1000, ctx.me(Trial).end());

  @method visit(): void {}

  @internal end(): void {}

  @method @overlapping async leave(): Promise<void> {
    ctx.destroy();
    await ctx.sleep(0);
  }
}
