// The types of an app, as its manifest describes them.

/** As much of JSON Schema as `compiler/schema.mjs` writes. */
export type Schema = true | {
  $defs?: Record<string, Schema>;
  $ref?: string;
  $comment?: string;
  anyOf?: Schema[];
  enum?: unknown[];
  type?: "null" | "boolean" | "string" | "number" | "integer" | "array" | "object";
  title?: string;
  format?: string;
  items?: Schema;
  prefixItems?: Schema[];
  properties?: Record<string, Schema>;
  required?: string[];
  additionalProperties?: Schema | false;
  patternProperties?: Record<string, Schema>;
  "x-keys"?: { format: string };
};
