// Objects of the state whose setters and `#` members cannot be frozen. Each `error:` is part of what must be said of its line, and of
// the other lines nothing may be said.

import { actor, ctx, method, Table } from "crankworks";

const pause = () => ctx.sleep(1);

class Roll {
  #names: string[] = [];
  #count = 0;
  get names(): string[] {
    return this.#names;
  }
  get count(): number {
    return this.#count;
  }
  add(): void {
    this.#count += 1; // error: store a plain copy
  }
  reset(): void {
    this.#count = 0;
  }
}

@actor
export class Club {
  roll = { names: [""], count: 0 };
  rolls = new Table<string, { names: string[]; count: number }>();

  @method async changesItLater(): Promise<void> {
    const roll = new Roll();
    this.roll = roll;
    roll.reset();
    await pause();
    roll.names.push("late"); // error: put in `this.roll`
    roll.add();
  }

  @method async setsItLater(): Promise<void> {
    let count = 0;
    const roll = {
      names: [""],
      get count() {
        return count;
      },
      set count(value) {
        count = value;
      },
    };
    this.roll = roll;
    await pause();
    roll.count = 1; // error: store a plain copy
  }

  @method async storesCopies(): Promise<void> {
    const roll = new Roll();
    this.roll = { names: [...roll.names], count: roll.count };
    this.rolls.set("first", roll);
    await pause();
    roll.names.push("late");
    roll.reset();
    this.roll = roll;
  }
}
