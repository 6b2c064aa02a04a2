// Between values and CBOR, as a JSON Schema says.
//
// The schemas are the manifest's own, so what an app publishes is exactly what it enforces, on the way in
// and on the way out. Each becomes a tree of closures when the app is built. Those say what is right,
// but a plain value is first offered to the engine, which is far quicker (`layout.ts`).

import * as cbor from "./cbor.ts";
import { Major, Marker, Misfit } from "./cbor.ts";
import { checkNothingIsLeft, deeper, hidesData, keyCheck, rangeOf, TOO_DEEP, unfit, within } from "./checks.ts";
import { bytes, readPlain, writePlain } from "./engine.ts";
import { layoutOf, layoutOfAnything, tagOf } from "./layout.ts";
import { scene } from "./scene.ts";
import type { Schema } from "./schema.ts";
import { at, closeLength, openLength, readByte, readVarint, seek, VALUE_BYTES_MAX, writeByte } from "./wire.ts";

/** Reads and writes values of one type at the cursor, or throws a {@link Misfit}. */
export interface Codec {
  /** An object's members are put `into` one that exists, if it is given. */
  read(depth: number, into?: any): any;
  write(value: any, depth: number): void;
  /** What a member of this type becomes when it is left out, if not `undefined`. */
  absent?: null;
  /** Where the engine has the type's layout, if it is plain. */
  layout?: number;
}

const UNUSUAL = Symbol();

/** How many items and members a reader visits, in every alternative that it tries. The engine's own work is not counted. */
export let cost = 0;

/** Reads a value that has its length before it. */
export function readValue(codec: Codec, into?: object): any {
  const end = readVarint() + at;
  let value = codec.layout ? readPlain(codec.layout, at, end, into, UNUSUAL) : UNUSUAL;
  if (value !== UNUSUAL) return seek(end), value;
  value = codec.read(0, into);
  if (at !== end) throw new Misfit("the encoding is malformed");
  return value;
}

/** Writes a value with its length before it. */
export function writeValue(codec: Codec, value: unknown, what: string): void {
  "inline";
  const end = codec.layout && writePlain(codec.layout, value, at);
  return end ? seek(end) : writeSlowly(codec, value, what);
}

/** The same, without offering it to the engine. */
export function writeSlowly(codec: Codec, value: unknown, what: string): void {
  const start = openLength();
  try {
    codec.write(value, 0);
    if (at - start > VALUE_BYTES_MAX) throw new Misfit("it is over 1 MiB; keep what grows in a table");
  } catch (error) {
    seek(start);
    throw error instanceof Misfit ? new TypeError(`the ${what} does not fit its type: ${error}`) : error;
  }
  closeLength(start);
}

export function compile(root: Schema): Codec {
  const definitions = Object.entries(root === true ? {} : root.$defs ?? {});
  // They refer to each other, so each is there before any is filled in.
  const named = new Map(definitions.map(([name]) => [`#/$defs/${name}`, {} as Codec]));
  const resolve = (schema: any) => (schema.$ref ? definitions.find(([name]) => schema.$ref === `#/$defs/${name}`)![1] : schema);
  const build = (schema: Schema): Codec => {
    if (schema === true) return UNKNOWN;
    if (schema.$ref) return named.get(schema.$ref)!;
    if (schema.enum) return oneOf(schema.enum);
    if (schema.anyOf) {
      const members = schema.anyOf.map(resolve).filter((it) => it.type !== "null"), tag = tagOf(members, resolve);
      const isLedByTag = tag !== undefined && members.every((it) => Object.keys(it.properties)[0] === tag);
      return union(schema.anyOf.map(build), { marks: !!schema.$comment, isTagged: tag !== undefined, isLedByTag });
    }
    if (schema.prefixItems) return tuple(schema.prefixItems.map(build));
    if (schema.items) return array(build(schema.items));
    if (schema.additionalProperties) return record(build(schema.additionalProperties));
    if (schema.patternProperties) {
      const patterns = Object.entries(schema.patternProperties);
      return record(build(patterns[0][1]), keyCheck(patterns.map(([pattern]) => pattern), schema["x-keys"]?.format));
    }
    if (schema.type === "object") {
      const member = ([name, type]: [string, Schema]) => ({ name, codec: build(type), isRequired: !!schema.required?.includes(name) });
      return object(Object.entries(schema.properties ?? {}).map(member));
    }
    if (schema.type === "integer") return integer(schema.format);
    if (schema.type === "null") return schema.title === "undefined" ? UNDEFINED : schema.title ? NULL_OR_UNDEFINED : NULL;
    return schema.type === "string" ? STRING : schema.type === "number" ? NUMBER : BOOLEAN;
  };
  for (const [name, schema] of definitions) Object.assign(named.get(`#/$defs/${name}`)!, build(schema));
  return { ...build(root), layout: layoutOf(root) };
}

const NULL: Codec = {
  read() {
    if (cbor.readNothing() === undefined) altered++;
    return null;
  },
  write(value) {
    if (value != null) throw unfit(value, "nothing");
    if (value === undefined) altered++;
    writeByte(Marker.Null);
  },
  absent: null,
};

const UNDEFINED: Codec = {
  read() {
    if (cbor.readNothing() === null) altered++;
  },
  write(value) {
    if (value != null) throw unfit(value, "nothing");
    if (value === null) altered++;
    writeByte(isUntagged ? Marker.Undefined : Marker.Null);
  },
};

const NULL_OR_UNDEFINED: Codec = {
  read: cbor.readNothing,
  write: (value, depth) => (value === undefined ? writeByte(Marker.Undefined) : NULL.write(value, depth)),
};

/** Whether the type leaves open what JSON cannot say. A small `bigint` is then marked as one, and so is `undefined`. */
let isMarking = false;

function marking(codec: Codec): Codec {
  const marked = (work: () => unknown) => {
    const wasMarking = isMarking;
    isMarking = true;
    try {
      return work();
    } finally {
      isMarking = wasMarking;
    }
  };
  return { ...codec, read: (depth) => marked(() => codec.read(depth)), write: (value, depth) => marked(() => codec.write(value, depth)) };
}

/** An integer's encoding fits a `number` and a `bigint` alike, but only one of them exactly. */
function checkKind(isBig: boolean, wantsBig: boolean): void {
  if (isExact && isBig !== wantsBig) throw new Misfit(wantsBig ? "expected a `bigint`" : "expected a `number`");
}

function readNumber(): number {
  if (isMarking) checkKind(cbor.isMarked(cbor.peek()), false);
  return cbor.readNumber();
}

function readBigInt(): bigint {
  if (!isMarking) return cbor.readBigInt();
  const isMarked = cbor.isMarked(cbor.peek()), value = cbor.readBigInt();
  checkKind(isMarked || !Number.isSafeInteger(Number(value)), true);
  return value;
}

function writeBigInt(value: bigint): void {
  if (isMarking && Number.isSafeInteger(Number(value))) cbor.writeMarked(value);
  else cbor.writeBigInt(value);
}

const BOOLEAN: Codec = {
  read() {
    const first = readByte();
    if (first !== Marker.True && first !== Marker.False) throw cbor.unexpected(first, "a boolean");
    return first === Marker.True;
  },
  write(value) {
    if (typeof value !== "boolean") throw unfit(value, "a boolean");
    writeByte(value ? Marker.True : Marker.False);
  },
};

const STRING: Codec = {
  read: cbor.readString,
  write(value) {
    if (typeof value !== "string") throw unfit(value, "a string");
    cbor.writeString(value);
  },
};

const NUMBER: Codec = {
  read: readNumber,
  write(value) {
    if (typeof value !== "number") throw unfit(value, "a number");
    cbor.writeNumber(value);
  },
};

function integer(format: string | undefined): Codec {
  const { bits, check } = rangeOf(format);
  const [read, write]: [() => any, (value: any) => void] =
    bits === 64 ? [readBigInt, writeBigInt] : [readNumber, cbor.writeNumber];
  return {
    read() {
      if (bytes[at] >= Marker.Float32) throw cbor.unexpected(bytes[at], "an integer");
      const value = read();
      check(value);
      return value;
    },
    write(value) {
      check(value);
      write(value);
    },
  };
}

function oneOf(values: unknown[]): Codec {
  const expected = `expected ${values.map((value) => JSON.stringify(value)).join(" or ")}`;
  const check = (value: unknown) => {
    if (values.includes(value)) return value;
    throw new Misfit(expected, true);
  };
  return { read: (depth) => check(ANYTHING.read(depth)), write: (value, depth) => ANYTHING.write(check(value), depth) };
}

/** Whether an object may have only its type's members. A union looks for such a fit first, so that none is dropped. */
let isExact = false;

/** Counts the members of objects that were read or written, and not passed over. Only a union looks at it. */
let kept = 0;

/** Counts the places where `null` was taken for `undefined` or for an absent member, or the reverse. Likewise. */
let altered = 0;

/** Whether only the bytes of a value say which member of a union it is. They must then tell `undefined` from `null`. */
let isUntagged = false;

/**
 * Takes the member that fits exactly, or else the one that keeps most, and of those the one that alters least. If none fits, it
 * complains as the nearest did.
 */
function union(all: Codec[], { marks, isTagged, isLedByTag }: Record<"marks" | "isTagged" | "isLedByTag", boolean>): Codec {
  const nothing = all.find((member) => member === NULL || member === UNDEFINED || member === NULL_OR_UNDEFINED);
  const members = all.filter((member) => member !== nothing);
  const nearness = (misfit: Misfit) => (misfit.isWrongTag ? -1 : misfit.path.length);
  // It is one function, since the stack has room for only a few frames at each level of a value.
  const chooser = (isRead: boolean) => (value: any, depth: number) => {
    if (isRead) depth = value;
    const isNothing = nothing !== undefined && (isRead ? cbor.isNothing(bytes[at]) : value == null);
    const only = isNothing ? nothing : members.length === 1 ? members[0] : undefined;
    if (only !== undefined) return isRead ? only.read(depth) : only.write(value, depth);
    const start = at, wasExact = isExact, wasMarking = isMarking, wasUntagged = isUntagged, keptBefore = kept, alteredBefore = altered;
    let nearest: Misfit | undefined;
    let best: { kept: number; altered: number; result: unknown; end: number; written: Uint8Array | undefined } | undefined;
    for (let round = 0; best === undefined && round < (wasExact ? 1 : 2); round++) {
      nearest = undefined;
      for (let index = 0; index < members.length; index++) {
        try {
          isExact = round === 0;
          isMarking ||= marks;
          isUntagged ||= !isTagged;
          kept = keptBefore;
          altered = alteredBefore;
          const costBefore = ++cost, result = isRead ? members[index].read(depth) : members[index].write(value, depth);
          // A reader may get to the end of each earlier member before it finds that one wrong.
          if (!isRead && !isLedByTag) cost += index * (cost - costBefore);
          if (round === 0 && (isTagged || altered === alteredBefore)) return result;
          if (best === undefined || kept > best.kept || (kept === best.kept && altered < best.altered)) {
            best = { kept, altered, result, end: at, written: isRead ? undefined : bytes.slice(start, at) };
          }
        } catch (error) {
          if (!(error instanceof Misfit) || error.message === TOO_DEEP) throw error;
          if (nearest === undefined || nearness(error) > nearness(nearest)) nearest = error;
        } finally {
          isExact = wasExact;
          isMarking = wasMarking;
          isUntagged = wasUntagged;
        }
        seek(start);
      }
    }
    if (best === undefined) throw nearest;
    if (best.written !== undefined) bytes.set(best.written, start);
    seek(best.end);
    ({ kept, altered } = best);
    return best.result;
  };
  return { read: chooser(true), write: chooser(false), absent: nothing?.absent };
}

function list(itemAt: (index: number) => Codec, fixedLength?: number): Codec {
  const checkLength = (length: number) => {
    if (fixedLength !== undefined && length !== fixedLength) throw new Misfit(`expected ${fixedLength} items, found ${length}`);
  };
  return {
    read(depth) {
      const length = cbor.readLength(Major.Array, "an array"), inner = deeper(depth), items: unknown[] = [];
      cost += length;
      checkLength(length);
      try {
        for (let index = 0; index < length; index++) items[index] = itemAt(index).read(inner);
      } catch (error) {
        throw within(error, items.length);
      }
      return items;
    },
    write(items, depth) {
      if (!Array.isArray(items)) throw unfit(items, "an array");
      const length = items.length, inner = deeper(depth);
      checkLength(length);
      cbor.writeHead(Major.Array, length);
      cost += length;
      if (scene.onMember) for (let index = 0; index < length; index++) scene.onMember(items, index);
      let index = 0;
      try {
        for (; index < length; index++) itemAt(index).write(items[index], inner);
      } catch (error) {
        throw within(error, index);
      }
    },
  };
}

function array(item: Codec): Codec {
  return list(() => item);
}

function tuple(items: Codec[]): Codec {
  return list((index) => items[index], items.length);
}

function record(member: Codec, checkName?: (name: string) => void): Codec {
  return {
    read(depth) {
      const inner = deeper(depth), into = {};
      for (let left = cbor.readLength(Major.Map, "an object"); left > 0; left--) {
        // Rust keeps an integer key as an integer.
        const name = cbor.peek() < 0x40 ? String(cbor.readBigInt()) : cbor.readString();
        checkName?.(name);
        try {
          // Not an assignment, which would let a member named `__proto__` be lost.
          Object.defineProperty(into, name, { value: member.read(inner), writable: true, enumerable: true, configurable: true });
          kept++;
          cost++;
        } catch (error) {
          throw within(error, name);
        }
      }
      return into;
    },
    write(value, depth) {
      if (Object.prototype.toString.call(value) !== "[object Object]") throw unfit(value, "plain data");
      if (hidesData(value)) throw new Misfit("expected plain data, found an object with private fields, getters, `toJSON` or inherited members");
      if (scene.onMember) for (const name of Object.keys(value)) scene.onMember(value, name);
      const names = Object.keys(value).filter((name) => value[name] !== undefined), inner = deeper(depth);
      if (scene.sortsRecords) names.sort();
      cbor.writeHead(Major.Map, names.length);
      kept += names.length;
      cost += names.length;
      for (const name of names) {
        checkName?.(name);
        cbor.writeString(name);
        try {
          member.write(value[name], inner);
        } catch (error) {
          throw within(error, name);
        }
      }
    },
  };
}

/** As in Rust, members that the type does not have are passed over. */
function object(members: { name: string; codec: Codec; isRequired: boolean }[]): Codec {
  const named = new Map(members.map((member) => [member.name, member.codec]));
  const optional = members.filter((member) => !member.isRequired), count = members.length;
  return {
    read(depth, into = {}) {
      const inner = deeper(depth);
      cost += count;
      for (let left = cbor.readLength(Major.Map, "an object"); left > 0; left--) {
        const name = cbor.readString(), codec = named.get(name);
        if (isExact && codec === undefined) throw new Misfit(`unknown field \`${name}\``);
        try {
          const keptBefore = kept, value = (codec ?? ANYTHING).read(inner);
          kept = codec === undefined ? keptBefore : kept + 1;
          if (codec !== undefined && value !== undefined) into[name] = value;
        } catch (error) {
          throw within(error, name);
        }
      }
      for (let index = 0; index < count; index++) {
        const member = members[index];
        if (into[member.name] !== undefined) continue;
        if (member.isRequired) throw new Misfit(`missing field \`${member.name}\``);
        if (member.codec.absent !== null) continue;
        into[member.name] = null;
        altered++;
      }
      return into;
    },
    write(value, depth) {
      if (typeof value !== "object" || value === null || Array.isArray(value)) throw unfit(value, "an object");
      const extra = isExact ? Object.keys(value).find((name) => !named.has(name) && value[name] !== undefined) : undefined;
      if (extra !== undefined) throw new Misfit(`unknown field \`${extra}\``);
      if (scene.onMember) for (let each = 0; each < count; each++) scene.onMember(value, members[each].name);
      const inner = deeper(depth);
      let present = count, index = 0;
      for (let each = 0; each < optional.length; each++) if (value[optional[each].name] === undefined) present--;
      cbor.writeHead(Major.Map, present);
      kept += present;
      cost += count;
      try {
        for (; index < count; index++) {
          const member = members[index], item = value[member.name];
          if (item === undefined && !member.isRequired) {
            if (member.codec.absent === null) altered++;
            continue;
          }
          cbor.writeString(member.name);
          member.codec.write(item, inner);
        }
      } catch (error) {
        throw within(error, members[index].name);
      }
    },
  };
}

/** Whatever JSON can say. An integer is a `bigint` only if it is marked, or a `number` would round it. */
export const ANYTHING: Codec = {
  read(depth) {
    const first = cbor.peek();
    if (first < 0x40) {
      const value = cbor.readBigInt();
      return Number.isSafeInteger(Number(value)) ? Number(value) : value;
    }
    const major = first & Major.Mask;
    if (major === Major.Text) return cbor.readString();
    if (major === Major.Array || major === Major.Map) return (major === Major.Map ? ANY_OBJECT : ANY_ARRAY).read(depth);
    if (cbor.isMarked(first)) return cbor.readBigInt();
    return (cbor.isNothing(first) ? NULL_OR_UNDEFINED : first <= Marker.True ? BOOLEAN : NUMBER).read(depth);
  },
  write(value, depth) {
    const codec = value == null ? (isMarking ? NULL_OR_UNDEFINED : NULL) : Array.isArray(value) ? ANY_ARRAY : (BY_TYPE[typeof value] ?? ANY_OBJECT);
    if (isMarking && (codec === ANY_ARRAY || codec === ANY_OBJECT)) checkNothingIsLeft(value);
    codec.write(value, depth);
  },
};

/** The same for what is only written. */
export const EVENT: Codec = { ...ANYTHING, layout: layoutOfAnything() };

const UNKNOWN = marking(ANYTHING);
const ANY_ARRAY = array(ANYTHING);
const ANY_OBJECT = record(ANYTHING);
const BY_TYPE: Record<string, Codec> = { boolean: BOOLEAN, string: STRING, number: NUMBER, bigint: integer(undefined) };
