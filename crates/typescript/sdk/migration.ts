// Changing the shape of stored state.

/**
 * One change to the shape of an actor's fields, or of the values of one of its tables.
 *
 * The kernel converts each value as it is read, so both functions see nothing but their arguments.
 */
export interface Migration<Before, After> {
  /**
   * Makes a new value of an old one. A task that began before the upgrade writes old values. If one takes
   * the place of a new value, that is `replaced`: carry over from it whatever the old shape cannot say.
   */
  up(before: Before, replaced: After | undefined): After;
  /** Shows a new value to old code: such a task, or the version before after a rollback. */
  down(after: After): Before;
  /**
   * Whether a row that such a task adds to the table is one that it has taken out, under a new key. If so, `up` is shown
   * the taken row as `replaced`. With no answer, a value that is unchanged has moved, and for any other `mayDrop` is asked.
   */
  isMove?(taken: Before, added: Before): boolean | undefined;
  /**
   * Whether such a task may drop what the old shape cannot say of a value, when it reads the value and then deletes it or
   * destroys the actor. If not, the task is held back. A value that `up` can make again from `down` is not asked about.
   */
  mayDrop?(value: After): boolean;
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
