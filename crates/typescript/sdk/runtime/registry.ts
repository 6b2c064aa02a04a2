// The app's actor types: each class, joined to what the compiler found out about it.

import { Call, type Class, type Target } from "../call.ts";
import type { Escrow } from "../escrow.ts";
import { declared, type Migration } from "../migration.ts";
import { Table } from "../table.ts";
import { proxies } from "./ambient.ts";
import { refuseBranch } from "./branch.ts";
import { IS_TABLE, tableGetters } from "./checks.ts";
import { type Codec, compile } from "./codec.ts";
import { Draft } from "./draft.ts";
import { compileKey } from "./key.ts";
import type { Schema } from "./schema.ts";
import { isLoaded, type Watched, watched } from "./state.ts";
import { onlyInTransaction } from "./transaction.ts";
import { rowHead } from "./wire.ts";

/** What a method does with its actor's fields. */
export type Use = "writes" | "reads" | "creates" | "none";

/** A plain method never waits. The last two are workflows. */
export type Kind = "plain" | "transaction" | "isolated" | "overlapping";

/** What `compiler/actors.mjs` writes for each class. */
export interface Description {
  name: string;
  isForeign: boolean;
  splitAbove?: number;
  state: Exclude<Schema, true>;
  tables: { name: string; key: Schema; value: Schema }[];
  methods: { name: string; use: Use; kind: Kind; waits: boolean; takesArgument: boolean; argument: Schema; result: Schema }[];
  migrations: { table?: string; step: number; before: Schema; after: Schema }[];
}

export interface ActorType {
  readonly name: string;
  readonly class: Class;
  /** Whether its actors exist only once a constructor has been called. */
  readonly isConstructed: boolean;
  escrow: Escrow | undefined;
  /** What `ctx.destroy` does, if the type has an escrow. */
  destroy?: () => void;
  /** The same for whether a branch knows that its actor is gone. */
  hasHeardOfDestroy?: () => boolean;
  readonly state: Codec;
  readonly stateSchema: Exclude<Schema, true>;
  readonly fields: string[];
  /** For each field, the codec of an object that has only that one. */
  readonly fieldCodecs: Record<string, Codec>;
  readonly tables: string[];
  /** True for each field, and false for each table. */
  readonly isField: Record<string, boolean | undefined>;
  /** What a stored actor is read into. It is made when the app is built, so that it takes no room in a task. */
  readonly blank: Watched;
  readonly methods: Map<string, Method>;
  readonly migrations: { migration: Migration<unknown, unknown>; before: Codec; after: Codec }[];
  /** Whether one of those is of its fields. */
  readonly migratesFields: boolean;
}

export interface Method extends Target {
  readonly use: Use;
  readonly takesArgument: boolean;
  readonly kind: Kind;
  readonly handler: Function;
}

export const types = new Map<string, ActorType>();

/** For each class, its type's name and the prototype of references to its actors. */
const references = new Map<Class, { name: string; prototype: object }>();
const ID = Symbol("id");

Object.defineProperty(Table.prototype, IS_TABLE, { value: true });

export function register(actorClass: Class, description: Description): void {
  const { name, state, tables } = description;
  const prototype = actorClass.prototype;
  const methods = new Map<string, Method>();
  const reference: Record<string, Function> = {};
  for (const each of description.methods) {
    const owner = each.use === "creates" || each.use === "none" ? actorClass : prototype;
    const codecs = { argument: compile(each.argument), result: compile(each.result) };
    const method = { ...each, ...codecs, actorType: name, handler: owner[each.name] };
    methods.set(each.name, method);
    if (each.kind === "transaction" && each.waits) owner[each.name] = onlyInTransaction(each.name, method.handler);
    reference[each.name] = function (this: { [ID]: string }, argument: unknown) {
      return new Call(method, this[ID], argument);
    };
  }
  references.set(actorClass, { name, prototype: reference });
  if (description.isForeign) return;

  for (const { name, key, value } of tables) {
    const head = rowHead(name);
    const table = Object.assign(new Table(), { name, head, keyCodec: compileKey(key), valueCodec: compile(value), draft: undefined });
    function refuse(): never {
      throw new TypeError(`the table \`${name}\` cannot be replaced: to empty it, delete its rows, and assign the other fields one by one`);
    }
    // A table holds nothing, so all actors share one. Any other object is given its own as it is constructed.
    function set(this: object, given: { name?: string } | undefined) {
      if (isLoaded(this) || proxies.has(this) || given?.name !== undefined) refuse();
      give.call(this, Object.assign(new Table(), table, { draft: new Draft(head.byteLength - 3) }));
    }
    // The table is also kept under a symbol, which no encoding sees, but which `Object.assign` does not pass over.
    function give(this: object, own: object) {
      if (isLoaded(this) || proxies.has(this)) refuse();
      Object.defineProperty(this, name, { get: () => own, set, configurable: true });
      Object.defineProperty(this, Symbol.for(name), { get: () => own, set: give, enumerable: true, configurable: true });
    }
    function get(this: object) {
      if (isLoaded(this) || proxies.has(this)) return table;
      throw new TypeError(`this object is not the actor, and was given no \`new Table()\` for \`${name}\``);
    }
    Object.defineProperty(prototype, name, { get, set });
    Object.defineProperty(prototype, Symbol.for(name), { set: give });
    tableGetters.add(get);
  }
  const fields = Object.keys(state.properties ?? {});
  const alone = (field: string) => ({ ...state, properties: { [field]: state.properties![field] }, required: state.required?.filter((it) => it === field) });
  types.set(name, {
    name,
    class: actorClass,
    isConstructed: description.methods.some((method) => method.use === "creates"),
    escrow: undefined,
    state: compile(state),
    stateSchema: state,
    fields,
    fieldCodecs: Object.fromEntries(fields.map((field) => [field, compile(alone(field))])),
    tables: tables.map((it) => it.name),
    isField: Object.setPrototypeOf(Object.fromEntries([...fields.map((it) => [it, true]), ...tables.map((it) => [it.name, false])]), null),
    blank: watched(Object.create(prototype)),
    methods,
    migrations: description.migrations.map(({ table, step, before, after }) => ({
      migration: declared.get(prototype)!.get(table)![step],
      before: compile(before),
      after: compile(after),
    })),
    migratesFields: description.migrations.some(({ table }) => table === undefined),
  });
}

/** Checks an actor's name as an app gives it, and returns that of its type. */
export function checkName(actorClass: Class, id: string): string {
  const name = references.get(actorClass)?.name;
  if (name === undefined) throw new TypeError(`${actorClass.name} is not an actor: mark it \`@actor\``);
  if (typeof id !== "string") throw new TypeError(`an actor's id is a string, not a \`${typeof id}\``);
  if (id.includes("@")) refuseBranch(name, id);
  return name;
}

export function refer(actorClass: Class, id: string): any {
  const reference = Object.create(references.get(actorClass)!.prototype);
  reference[ID] = id;
  return reference;
}
