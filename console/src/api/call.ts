// Calls that are applied once, however often they are sent while their outcome is unknown.
//
// Such a call's key is kept with the tab, so that it outlasts the form, the page and a reload.
// A browser keeps each node's storage apart, so a link to another node carries these keys along.

import { post, Problem } from "./client";

/** Besides 429 and 503, the refusals that a copy of a request can get just after another was admitted. */
const REFUSED_NOW = ["wrong_cluster", "token_expired", "token_revoked"];

const UNSURE = "unsure ";
const CARRIED = "?unsure=";

const nameOf = (to: string, body: string) => `${UNSURE}${to} ${body}`;

/** The key of this very call, if its outcome is unknown. */
export const unsureKey = (to: string, body: string) => sessionStorage.getItem(nameOf(to, body));

/** The calls of a method whose outcome is unknown. */
export const unsureCalls = (to: string) =>
  Object.entries(sessionStorage)
    .filter(([name]) => name.startsWith(nameOf(to, "")))
    .map(([name, key]) => ({ body: name.slice(nameOf(to, "").length), key: key as string }));

/** From now on the same values make a new call. `actor` is the start of its methods' paths. */
export function forgetKey(actor: string, key: string) {
  for (const [name, kept] of Object.entries(sessionStorage)) {
    if (name.startsWith(UNSURE + actor) && kept === key) sessionStorage.removeItem(name);
  }
}

/** The address of this page on another node, with the keys of calls whose outcome is unknown. */
export function thisPageOn(nodeUrl: string): string {
  const unsure = Object.entries(sessionStorage).filter(([name]) => name.startsWith(UNSURE));
  const carried = unsure[0] ? CARRIED + new URLSearchParams(unsure).toString() : "";
  return `${nodeUrl}/${location.hash || "#/"}${carried}`;
}

/** Keeps the keys that `thisPageOn` put in the address, and takes them out of it. */
export function adoptCarriedKeys() {
  const [place, carried] = location.hash.split(CARRIED);
  if (carried === undefined) return;
  new URLSearchParams(carried).forEach((key, name) => {
    if (name.startsWith(UNSURE)) sessionStorage.setItem(name, key);
  });
  history.replaceState(null, "", place);
}

export async function call<T extends { result?: unknown; request?: string }>(
  to: string,
  body: string,
  key: string,
): Promise<T> {
  const name = nameOf(to, body);
  const earlier = sessionStorage.getItem(name);
  sessionStorage.setItem(name, key);
  try {
    const answer = await post<T>(to, body, key);
    if (answer.result === undefined) {
      const detail = "the call is saved, and has not ended";
      throw new Problem(202, "running", detail, "unknown", answer.request);
    }
    sessionStorage.removeItem(name);
    return answer;
  } catch (thrown) {
    const { status, code, message, outcome, request } = thrown as Problem;
    // A refusal says nothing of earlier attempts. A browser makes those by itself, too, if a connection closes.
    const isOfTheMoment = status === 429 || status === 503 || REFUSED_NOW.includes(code);
    const mayHaveOthers = earlier !== null || isOfTheMoment;
    const isUnknown = outcome === "unknown" || (outcome === "refused" && mayHaveOthers);
    if (!isUnknown || code === "key_expired") sessionStorage.removeItem(name);
    throw isUnknown ? new Problem(status, code, message, "unknown", request) : thrown;
  }
}
