// The console's addresses. They follow a `#`, so the server has one page to serve and logs none of them.

import { useEffect, useState } from "preact/hooks";
import { path } from "./api/client";

export const to = {
  kernel: (kernel: number) => path`#/kernels/${kernel}`,
  node: (node: number) => path`#/nodes/${node}`,
  /** A request, or any delivery that it caused. */
  request: (subject: string) => path`#/requests/${subject}`,
  actor(name: string, delivery?: string) {
    const [type, id] = splitActor(name);
    return path`#/actors/${type}/${id}` + (delivery ? path`/${delivery}` : "");
  },
};

export function splitActor(name: string): [string, string] {
  const slash = name.indexOf("/");
  return [name.slice(0, slash), name.slice(slash + 1)];
}

/** Where the words in the search box lead, if anywhere. */
export function placeOf(words: string): string | null {
  const keyed = /^([^/]+)\/(.+?) key (.+?)(?: of (\S+))?$/.exec(words);
  if (keyed) return path`#/keys/${keyed[1]}/${keyed[2]}/${keyed[3]}/${keyed[4] ?? ""}`;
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
