// A part of a header's value that names a secret, such as an API key. Nodes fill it in, so no actor and no history has it.

/** It is no text, so no client's words can pass for one. */
export class Secret {
  readonly #name: string;

  constructor(name: string) {
    this.#name = name;
  }

  /** `crank_abi::HeaderPart`. */
  static partOf(part: string | Secret): { text: string } | { secret: string } {
    if (typeof part === "string") return { text: part };
    if (part instanceof Secret) return { secret: part.#name };
    throw new TypeError("a header's value is a string, a secret, or a list of those");
  }

  toString(): never {
    throw new TypeError('a secret is no text: give a header a list, such as `["Bearer ", secret("pay")]`');
  }

  toJSON(): never {
    throw new TypeError("a secret can only be sent in a header");
  }
}

/** The secret of this name in the nodes' `--outbound-secrets`: `headers: { Authorization: ["Bearer ", secret("pay")] }`. */
export function secret(name: string): Secret {
  return new Secret(name);
}

/** What `compiler/secrets.mjs` puts around a header's literal that has `{{secret:NAME}}`. */
export function secretsIn(literal: string): (string | Secret)[] {
  return literal.split(/\{\{secret:(.*?)\}\}/).map((piece, place) => (place % 2 === 0 ? piece : secret(piece)));
}
