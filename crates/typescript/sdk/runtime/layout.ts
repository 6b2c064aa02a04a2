// Which types are plain enough for `src/plain.wat`, which reads and writes them without the interpreter.
//
// A layout is made once, when the app is built. A type that has none is left to `codec.ts`, as is any value at which
// the engine gives up.

import { layout } from "./engine.ts";
import type { Schema } from "./schema.ts";

/** Each with the words that follow it in a layout. */
const enum Kind {
  Boolean,
  String,
  /** A whole number that a `number` holds exactly. */
  Number,
  /** The bits of its magnitude, and whether it may be negative. */
  Integer,
  /** The same. */
  BigInt,
  /** The other type or 0, and whether null is read as `undefined`. */
  Nullable,
  /** The items' type. */
  Array,
  /** How many members; for each its name, its type and its {@link Absence}; and the name `constructor`. */
  Object,
  /** How many strings, and those. */
  Word,
  /** How many types, and those. No value fits two of them. */
  Union,
  /** The type of whatever is no object. This is only written. */
  Any,
}

const enum Absence {
  Required,
  Undefined,
  Null,
}

/** An object's head must be one byte, since it is written last. */
const MEMBERS_MAX = 23;
/** Far below the depth at which `codec.ts` refuses a value. */
const DEPTH_MAX = 16;
/** How many parts a layout may have. A type that contains itself would have no end of them. */
const PARTS_MAX = 1024;
const NOT_PLAIN = Symbol();

type Described = Exclude<Schema, true>;

/** Where the engine keeps the layout for this type, or 0. */
export function layoutOf(root: Schema): number {
  let parts = 0;
  const resolve = (schema: Schema): Described => {
    if (schema === true || root === true || ++parts > PARTS_MAX) throw NOT_PLAIN;
    return schema.$ref ? resolve(root.$defs![schema.$ref.slice("#/$defs/".length)]) : schema;
  };
  const words = (given: Schema, depth: number): Words => {
    const schema = resolve(given), inner = (part: Schema) => words(part, depth + 1);
    if (depth > DEPTH_MAX || schema.$comment || schema.prefixItems || schema.additionalProperties || schema.patternProperties) throw NOT_PLAIN;
    if (schema.enum) return [Kind.Word, schema.enum.length, ...schema.enum.map(name)];
    if (schema.anyOf) return union(schema.anyOf.map(resolve), inner, resolve);
    if (schema.items) return [Kind.Array, inner(schema.items)];
    if (schema.type === "object") return object(schema, inner);
    if (schema.type === "integer") return integer(schema.format);
    if (schema.type === "null") return nullable(schema, 0);
    return [schema.type === "string" ? Kind.String : schema.type === "number" ? Kind.Number : Kind.Boolean];
  };
  try {
    return keep(words(root, 0));
  } catch (thrown) {
    if (thrown === NOT_PLAIN) return 0;
    throw thrown;
  }
}

/** Where the engine keeps the layout for writing whatever JSON can say. */
export function layoutOfAnything(): number {
  return keep([Kind.Any, [Kind.Nullable, [Kind.Union, 4, [Kind.String], [Kind.Number], integer("int64"), [Kind.Boolean]], 0]]);
}

type Words = (number | string | Words)[];

function keep(words: Words): number {
  return layout(...words.map((word) => (Array.isArray(word) ? keep(word) : word)));
}

function name(word: unknown): string {
  if (typeof word !== "string" || !word.isWellFormed()) throw NOT_PLAIN;
  return word;
}

function integer(format = "int64"): Words {
  const bits = Number(format.replace(/\D/g, "")), isSigned = format.startsWith("i");
  return [bits === 64 ? Kind.BigInt : Kind.Integer, isSigned ? bits - 1 : bits, isSigned ? 1 : 0];
}

function nullable(nothing: Described, other: Words | 0): Words {
  if (nothing.title && nothing.title !== "undefined") throw NOT_PLAIN;
  return [Kind.Nullable, other, nothing.title ? 1 : 0];
}

function object({ properties = {}, required = [] }: Described, inner: (part: Schema) => Words): Words {
  const members = Object.entries(properties);
  if (members.length > MEMBERS_MAX || members.some(([member]) => member in Object.prototype)) throw NOT_PLAIN;
  const each = members.flatMap(([member, schema]): Words => {
    const type = inner(schema), isNull = type[0] === Kind.Nullable && type[2] === 0;
    return [name(member), type, required.includes(member) ? Absence.Required : isNull ? Absence.Null : Absence.Undefined];
  });
  return [Kind.Object, members.length, ...each, "constructor"];
}

function union(all: Described[], inner: (part: Schema) => Words, resolve: (part: Schema) => Described): Words {
  const nothing = all.find((member) => member.type === "null"), members = all.filter((member) => member !== nothing);
  if (members.length > 1 && tagOf(members, resolve) === undefined) throw NOT_PLAIN;
  const other = members.length === 1 ? inner(members[0]) : [Kind.Union, members.length, ...members.map(inner)];
  return nothing ? nullable(nothing, other) : other;
}

/** The member that these objects all require, and for which they allow no value in common. */
export function tagOf(members: Described[], resolve: (part: Schema) => Described): string | undefined {
  return (members[0]?.required ?? []).find((tag) => {
    const values = members.map((member) => (member.required?.includes(tag) ? resolve(member.properties![tag]).enum : undefined));
    return values.every((list) => list !== undefined) && new Set(values.flat()).size === values.flat().length;
  });
}
