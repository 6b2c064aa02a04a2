// The console's addresses. They follow a `#`, so the server has one page to serve and logs none of them.

import { useEffect, useState } from "preact/hooks";
import { path, Problem } from "./api/client";

export const to = {
  kernel: (kernel: number) => path`#/kernels/${kernel}`,
  node: (node: number) => path`#/nodes/${node}`,
  /** A request, or any delivery that it caused. */
  request: (subject: string) => path`#/requests/${subject}`,
  actor(name: string, delivery?: string) {
    const [type, ...id] = name.split("/");
    return path`#/actors/${type}/${id.join("/")}` + (delivery ? path`/${delivery}` : "");
  },
  /** Without `principal`, the key is one of the token's own. */
  key: (type: string, id: string, key: string, principal = "") =>
    path`#/keys/${type}/${id}/${key}/${principal}`,
};

/** The type and the id in a name that a user typed. */
export function splitActor(name: string): [string, string] {
  const parts = /^([^/]+)\/(.+)$/.exec(name.trim());
  if (!parts) throw new Problem(400, "bad_request", `“${name}” is no actor: write it as type/id`);
  return [parts[1], parts[2]];
}

/** Where the words in the search box lead, if anywhere. */
export function placeOf(words: string): string | null {
  const keyed = /^([^/]+)\/(.+?) +key +(.+?)(?: +of +(\S+))?$/i.exec(words);
  if (keyed) return to.key(keyed[1], keyed[2], keyed[3], keyed[4]);
  if (/^[^/]+\/./.test(words)) return to.actor(words);
  if (/^\d+-\d+-[0-9a-f]+$|^\d+\.\d+\.\d+$/.test(words)) return to.request(words);
  const [, what, number] = /^(k|kernel|n|node|)\s*(\d+)$/i.exec(words) ?? [];
  if (number === undefined) return null;
  return /^n/i.test(what) ? to.node(+number) : to.kernel(+number);
}

/** The parts of the present address. */
export function usePlace(): string[] {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const follow = () => setHash(location.hash);
    follow();
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  try {
    return hash.split("/").slice(1).map(decodeURIComponent);
  } catch {
    return ["nowhere"];
  }
}
