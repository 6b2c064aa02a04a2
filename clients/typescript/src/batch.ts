// Many requests over `/v1/batch`. Each has its own attempts: only the unsettled go again.

import { setTimeout as sleep } from "node:timers/promises";
import { type Answer, CrankError, objectIn, type Problem } from "./answer.js";
import { problemIn, problemOf, unanswered } from "./answer.js";
import { Effort } from "./effort.js";
import type { Nodes } from "./nodes.js";
import { asLine, type Keyed } from "./request.js";

/** Few enough to stay within what a principal may have unanswered at a node. */
const LINES_MAX = 1000;

interface Line<T> {
  text: string;
  effort: Effort;
  end?: Answer<T> | CrankError;
}

export async function sendAll<T>(nodes: Nodes, requests: Keyed[], timeoutMs: number) {
  // All are written first, so that an argument that is not JSON throws before any has been sent.
  const written = requests.map((request) => ({ text: asLine(request), request }));
  const ends: (Answer<T> | CrankError)[] = [];
  for (let start = 0; start < written.length; start += LINES_MAX) {
    const group = written.slice(start, start + LINES_MAX);
    const lines: Line<T>[] = group.map((it) => ({ ...it, effort: new Effort(timeoutMs, it.request) }));
    for (let unsettled = lines; unsettled.length > 0;) {
      const pauseMs = await attempt(nodes, unsettled);
      unsettled = unsettled.filter((line) => !line.end);
      if (unsettled.length > 0) await sleep(pauseMs);
    }
    ends.push(...lines.map((line) => line.end!));
  }
  return ends;
}

/** Sends each line once, and returns how long to pause before the next attempt. */
async function attempt<T>(nodes: Nodes, lines: Line<T>[]): Promise<number> {
  const headers = { "content-type": "application/x-ndjson" };
  const body = lines.map((line) => line.text).join("");
  const message = { method: "POST", target: "/v1/batch", headers, body } as const;
  const url = nodes.current;
  const problems = new Map<number, Problem>();
  let ofTheRest = unanswered(`${url} ended the stream before it answered`);
  try {
    for await (const text of nodes.attempt(message, lines[0]!.effort.attemptLimitMs(), "\n")) {
      type Numbered = Answer<T> & { index: number; status: number };
      const { index, status, ...answer } = objectIn<Numbered>(text, "index");
      if (status === 200) lines[index]!.end = answer;
      else problems.set(index, problemIn(text));
    }
  } catch (thrown) {
    ofTheRest = problemOf(thrown);
  }

  let pauseMs = 0;
  for (const [index, line] of lines.entries()) {
    if (line.end) continue;
    const problem = problems.get(index) ?? ofTheRest;
    nodes.blame(url, problem);
    const next = line.effort.after(problem);
    if (next instanceof CrankError) line.end = next;
    else pauseMs = Math.max(pauseMs, next);
  }
  return pauseMs;
}
