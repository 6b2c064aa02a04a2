// Changing the shape of stored state.

/**
 * One change to the shape of an actor's fields, or of the values of one of its tables.
 *
 * The kernel converts each value as it is read, so these functions see nothing but their arguments.
 */
export interface Migration<Before, After> {
  /** Makes a new value of an old one. */
  up(before: Before): After;
  /** Shows a new value to old code: a task that began before the upgrade, or the version before after a rollback. */
  down(after: After): Before;
  /**
   * What becomes of a value's new fields when old code, which cannot see them, overwrites or removes it.
   *
   * With `{}`, old code may do either only if `up(down(value))` equals the value. Otherwise its crank fails and nothing is
   * lost. That is all that a migration needs if its `down` loses nothing.
   */
  oldWrites: {
    /**
     * What to store when old code has `written` over a `stored` value. With `undefined`, the rule above decides.
     * The result stays under the same key, even if the code meant to move or swap values.
     */
    merge?(stored: After, written: Before): After | undefined;
    /**
     * Whether old code may remove a value, or destroy its actor, so that the new fields are gone.
     * They do not come back if that code writes the value under another key, or after an await.
     */
    allowRemoval?: boolean;
  };
}

type Steps = Migration<any, any>[];

/** For each class's prototype, the migrations of each table, and under no name those of its fields. */
export const declared = new Map<object, Map<string | undefined, Steps>>();

/**
 * Lists every change that an actor's fields have had, on its class, or a table's values, on that field.
 * Put the oldest first, and never remove one: a value keeps its shape until it is next written.
 */
export function migrations(...steps: Steps): (owner: object, table?: string) => void {
  return (owner, table) => {
    const prototype = typeof owner === "function" ? owner.prototype : owner;
    declared.set(prototype, (declared.get(prototype) ?? new Map()).set(table, steps));
  };
}
