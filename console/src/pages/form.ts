// From a method's JSON Schema to the fields of a form, and from what is typed in them to JSON text.
//
// Records become groups, and scalars get inputs of their own. Anything else is typed as JSON.

import { Problem } from "../api/client";

interface Schema {
  $ref?: string;
  $defs?: Record<string, Schema>;
  type?: string | string[];
  enum?: unknown[];
  description?: string;
  properties?: Record<string, Schema>;
  required?: string[];
}

export interface Input {
  /** Unique in the form. */
  id: string;
  name: string;
  docs?: string;
  isRequired: boolean;
  kind: "nothing" | "record" | "text" | "integer" | "number" | "choice" | "json";
  /** For a choice, as JSON. */
  choices?: string[];
  members?: Input[];
  example?: string;
}

/** Schemas may be recursive. */
const DEPTH_MAX = 3;

export function formOf(schemaText: string): Input {
  let root: Schema = {};
  try {
    root = JSON.parse(schemaText) ?? {};
  } catch {
    // A module may say anything of itself. Its argument can still be typed as JSON.
  }
  let made = 0;
  const input = (given: Schema, name: string, isRequired: boolean, depth: number): Input => {
    const schema = { ...root.$defs?.[String(given?.$ref).replace("#/$defs/", "")], ...given };
    const base = { id: `field${made++}`, name, docs: schema.description, isRequired };
    const [type, other] = [schema.type ?? []].flat().filter((it) => it !== "null");
    const choices = type === "boolean" && !other ? [true, false] : schema.enum;
    if (schema.type === "null") return { ...base, kind: "nothing" };
    if (Array.isArray(choices)) {
      return { ...base, kind: "choice", choices: choices.map((it) => JSON.stringify(it)) };
    }
    if (!other && (type === "integer" || type === "number")) return { ...base, kind: type };
    if (!other && type === "string") return { ...base, kind: "text" };
    if (schema.type === "object" && schema.properties && isRequired && depth < DEPTH_MAX) {
      const required = [schema.required ?? []].flat();
      const names = [...new Set([...required, ...Object.keys(schema.properties)])];
      const member = (it: string) =>
        input(schema.properties![it], it, required.includes(it), depth + 1);
      return { ...base, kind: "record", members: names.map(member) };
    }
    const example = type === "array" ? "[…]" : type === "object" ? '{"key": …}' : undefined;
    return { ...base, kind: "json", example };
  };
  return input(root, "argument", true, 0);
}

/** Undefined for an optional field that is left empty. Numbers stay as they were typed. */
export function jsonOf(input: Input, typed: Record<string, string>): string | undefined {
  if (input.kind === "nothing") return "null";
  if (input.kind === "record") {
    const members = input.members!.flatMap((member) => {
      const json = jsonOf(member, typed);
      return json === undefined ? [] : `${JSON.stringify(member.name)}:${json}`;
    });
    return `{${members.join(",")}}`;
  }
  const text = typed[input.id];
  if (text === "" && !input.isRequired) return undefined;
  return input.kind === "text" ? JSON.stringify(text) : checked(text || "null", input.name);
}

/** The same text, if it is one JSON value. Otherwise it could add members to what surrounds it. */
export function checked(json: string, name: string): string {
  try {
    JSON.parse(json);
    return json;
  } catch {
    throw new Problem(400, "bad_json", `${name} is not JSON; text needs its quotes`);
  }
}
