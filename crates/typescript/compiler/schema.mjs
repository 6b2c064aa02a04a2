// From a TypeScript type to a JSON Schema, in the form that the Rust SDK gives the same shape.

import ts from "typescript";
import { Mistake } from "./complaints.mjs";

const { TypeFlags } = ts;

const FORMATS = ["uint64", "int64", "uint32", "int32", "uint16", "uint8"];
const DEPTH_MAX = 64;

/** It is null in JSON. The title has the SDK read it as `undefined`. */
export const UNDEFINED = { type: "null", title: "undefined" };
const NULL_OR_UNDEFINED = { type: "null", title: "null or undefined" };
/** The one comment that a schema may have. It has the SDK mark the `bigint`s within a union. */
const MIXES_INTEGERS = "TypeScript keeps `number` and `bigint` apart here.";

/** The names that JavaScript makes of numbers. Those of integers are as the Rust SDK describes them. */
const NUMBER_KEYS = {
  unsigned: "^\\d+$",
  signed: "^-?\\d+$",
  any: "^(-?\\d+(\\.\\d+)?(e[+-]\\d+)?|-?Infinity|NaN)$",
};

const INSTEAD = {
  Date: "keep `Date.now()`, a number",
  Map: "use a `Record<string, ..>`, or a `Table` if it grows",
  Set: "use an array, or a `Table` if it grows",
  Uint8Array: "use a `u8[]` or a string",
  Table: "a table can only be a field of an actor",
};

export function docsOf(checker, symbol) {
  return ts.displayPartsToString(symbol.getDocumentationComment(checker));
}

/** The schema that takes a value of any of these types. */
export function schemaOf(checker, types) {
  return withDefinitions(checker, (writer) => writer.anyOf(types));
}

/** The schema of an object with these members. */
export function schemaOfFields(checker, fields) {
  return withDefinitions(checker, (writer) => writer.object(fields));
}

export function keySchemaOf(checker, type) {
  const schema = schemaOf(checker, [type]);
  const isPart = (part) => part.type === "string" || part.type === "boolean" || part.format !== undefined;
  if ((schema.prefixItems ?? [schema]).every(isPart)) return schema;
  throw new Mistake(
    `\`${checker.typeToString(type)}\` cannot be a table's key: use a string, a boolean, ` +
      "an integer with a range such as `u64` or `i32`, or a tuple of those",
  );
}

/** Whether one member of a union may have a `bigint` where another has a `number`. */
function mayMixIntegers(parts) {
  const texts = parts.filter((part) => part.type !== "null").map((part) => JSON.stringify(part));
  const hasBigInt = /"type":"integer"(?!,"format":"u?int(8|16|32)")|"\$ref"|[:,[]true/;
  const hasNumber = /"type":"number"|"format":"u?int(8|16|32)"|(?<!"type":"string",)"enum"|"\$ref"|[:,[]true/;
  return texts.some((one) => hasBigInt.test(one) && texts.some((other) => other !== one && hasNumber.test(other)));
}

function formatOf(type) {
  return FORMATS.find((format) => type.getProperty(`__${format}`));
}

/** The regular expression that the names of a record with such keys match, unless any name will do. */
function patternOf(key) {
  if (key.isIntersection()) {
    const format = formatOf(key);
    if (format) return format.startsWith("u") ? NUMBER_KEYS.unsigned : NUMBER_KEYS.signed;
    return key.types.map(patternOf).find(Boolean);
  }
  if (key.flags & TypeFlags.NumberLike) return NUMBER_KEYS.any;
  if (!(key.flags & TypeFlags.TemplateLiteral)) return undefined;
  return `^${key.texts.map((text) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")).join("[\\s\\S]*")}$`;
}

function withDefinitions(checker, write) {
  const writer = new Writer(checker);
  const schema = write(writer);
  return Object.keys(writer.definitions).length === 0 ? schema : { ...schema, $defs: writer.definitions };
}

class Writer {
  /** The types that contain themselves. All others are written out where they are used. */
  definitions = {};
  #names = new Map();
  #open = [];

  constructor(checker) {
    this.checker = checker;
  }

  type(type) {
    if (this.#open.includes(type) && !this.#names.has(type)) {
      const name = (type.aliasSymbol ?? type.symbol)?.name.replace(/\W/g, "") ?? "Type";
      this.#names.set(type, [...this.#names.values()].includes(name) ? `${name}${this.#names.size}` : name);
    }
    if (!this.#names.has(type)) {
      if (this.#open.push(type) > DEPTH_MAX) throw this.#refuse(type, "it nests without end");
      const schema = this.#expand(type);
      this.#open.pop();
      if (!this.#names.has(type)) return schema;
      this.definitions[this.#names.get(type)] = schema;
    }
    return { $ref: `#/$defs/${this.#names.get(type)}` };
  }

  anyOf(types) {
    return types.length === 1 ? this.type(types[0]) : this.#union(types.flatMap((type) => type.isUnion() ? type.types : [type]));
  }

  object(members) {
    const [properties, required] = [{}, []];
    for (const member of members) {
      if (member.name === "__proto__" || member.escapedName.startsWith("__@")) {
        throw new Mistake(`a member named \`${this.checker.symbolToString(member)}\` cannot be stored or sent: give it a plain name`);
      }
      const type = this.checker.getTypeOfSymbol(member);
      const [schema, description] = [this.type(type), docsOf(this.checker, member)];
      properties[member.name] = description && schema !== true ? { description, ...schema } : schema;
      const mayLack = TypeFlags.Null | TypeFlags.Undefined | TypeFlags.Void | TypeFlags.Any | TypeFlags.Unknown;
      if (!(type.isUnion() ? type.types : [type]).some((part) => part.flags & mayLack)) required.push(member.name);
    }
    return { type: "object", properties, ...(required.length > 0 && { required }) };
  }

  #expand(type) {
    const { checker } = this;
    const { flags } = type;
    if (flags & (TypeFlags.Any | TypeFlags.Unknown)) return true;
    if (flags & (TypeFlags.Undefined | TypeFlags.Void | TypeFlags.Never)) return UNDEFINED;
    if (flags & TypeFlags.Null) return { type: "null" };
    if (flags & TypeFlags.Boolean) return { type: "boolean" };
    if (type.isUnion() || this.#literal(type) !== undefined) return this.#union(type.isUnion() ? type.types : [type]);
    if (flags & TypeFlags.StringLike) return { type: "string" };
    if (flags & TypeFlags.NumberLike) return { type: "number" };
    if (flags & TypeFlags.BigIntLike) return { type: "integer" };
    if (type.isIntersection()) {
      const format = formatOf(type);
      if (format) return { type: "integer", format, ...(format.startsWith("u") && { minimum: 0 }) };
      const branded = type.types.find((part) => !(part.flags & TypeFlags.Object));
      if (branded) return this.type(branded);
    } else if (!(flags & TypeFlags.Object)) {
      throw this.#refuse(type, "JSON has nothing like it");
    }
    if (checker.isArrayType(type)) return { type: "array", items: this.type(checker.getTypeArguments(type)[0]) };
    if (checker.isTupleType(type)) {
      if (type.target.combinedFlags !== ts.ElementFlags.Required) throw this.#refuse(type, "give a tuple one length");
      const prefixItems = checker.getTypeArguments(type).map((item) => this.type(item));
      return { type: "array", prefixItems, minItems: prefixItems.length, maxItems: prefixItems.length };
    }

    const members = type.getProperties();
    const isCode = (type) => type.getNonNullableType().getCallSignatures().length > 0;
    if (isCode(type) || type.symbol?.flags & ts.SymbolFlags.Class || members.some((it) => isCode(checker.getTypeOfSymbol(it)))) {
      throw this.#refuse(type, INSTEAD[type.symbol?.name] ?? "use plain data: an `interface` with no functions in it");
    }
    const signatures = checker.getIndexInfosOfType(type);
    // A type with no members, such as that of `= {}`, takes any value.
    if (signatures.length === 0) return members.length === 0 ? true : this.object(members);
    if (members.length > 0) throw this.#refuse(type, "give an object either named members or an index signature");
    return this.#record(type, signatures);
  }

  #record(type, signatures) {
    const isSymbol = (key) => (key.isIntersection() ? key.types.some(isSymbol) : key.flags & TypeFlags.ESSymbolLike);
    if (signatures.some(({ keyType }) => isSymbol(keyType))) throw this.#refuse(type, "use strings or numbers for its keys");
    // One name may match several signatures, so each takes the values of all.
    const value = this.anyOf([...new Set(signatures.map((signature) => signature.type))]);
    const patterns = signatures.map(({ keyType }) => patternOf(keyType));
    if (patterns.includes(undefined)) return { type: "object", additionalProperties: value };
    const patternProperties = Object.fromEntries(patterns.sort().map((pattern) => [pattern, value]));
    const { keyType } = signatures[0], hasRange = signatures.length === 1 && formatOf(keyType);
    return { type: "object", additionalProperties: false, patternProperties, ...(hasRange && { "x-keys": this.type(keyType) }) };
  }

  /** Its parts are sorted, since TypeScript's own order changes with what else the program mentions. */
  #union(types) {
    const values = new Set(types.map((type) => this.#literal(type)).filter((value) => value !== undefined));
    let parts = types.filter((type) => this.#literal(type) === undefined).map((type) => this.type(type));
    if (parts.includes(true)) return true;
    if (values.has(true) && values.has(false)) {
      parts.push({ type: "boolean" });
      [true, false].forEach((value) => values.delete(value));
    }
    if (values.size > 0) {
      const areStrings = [...values].every((value) => typeof value === "string");
      parts.push({ ...(areStrings && { type: "string" }), enum: [...values].sort() });
    }
    if (types.some((type) => type.flags & TypeFlags.Null) && parts.includes(UNDEFINED)) {
      parts = [...parts.filter((part) => part.type !== "null"), NULL_OR_UNDEFINED];
    }
    parts = [...new Set(parts.map((part) => JSON.stringify(part)))].sort().map((text) => JSON.parse(text));
    return parts.length === 1 ? parts[0] : { anyOf: parts, ...(mayMixIntegers(parts) && { $comment: MIXES_INTEGERS }) };
  }

  #literal(type) {
    if (type.flags & TypeFlags.BooleanLiteral) return type.intrinsicName === "true";
    return type.isStringLiteral() || type.isNumberLiteral() ? type.value : undefined;
  }

  #refuse(type, advice) {
    return new Mistake(`\`${this.checker.typeToString(type)}\` cannot be stored or sent: ${advice}`);
  }
}
