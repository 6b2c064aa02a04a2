// Calls that are applied once, however often they are sent while their outcome is unknown.
//
// Such a call's key is kept with the tab, so that it outlasts the form, the page and a reload.

import { freshKey, post, Problem } from "./client";

/** Besides 429 and 503, the refusals that a copy of a request can get just after another was admitted. */
const REFUSED_NOW = ["wrong_cluster", "token_expired", "token_revoked"];

export async function call<T extends { result?: unknown; request?: string }>(
  to: string,
  body: string,
): Promise<T> {
  const name = `unsure ${to} ${body}`;
  const earlier = sessionStorage.getItem(name);
  const key = earlier ?? freshKey();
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
