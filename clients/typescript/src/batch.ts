// Many requests over `/v1/batch`. Each has its own attempts: only the unsettled go again.

import { setTimeout as sleep } from "node:timers/promises";
import { type Answer, CrankError, objectIn, type Problem } from "./answer.js";
import { problemIn, problemOf, running, Setback, unanswered } from "./answer.js";
import type { Effort } from "./effort.js";
import type { Nodes } from "./nodes.js";
import { asLine, type Keyed } from "./request.js";

/** Few enough to stay within what a principal may have unanswered at a node. */
export const LINES_MAX = 1000;
/** Only a single line makes a larger body. By default, nginx takes 1 MiB. */
const BODY_BYTES_MAX = 512 << 10;

/** Takes as many lines from the front as go into one body. */
export function takeBody<T extends { line: string }>(all: T[], linesMax = LINES_MAX): T[] {
  let bytes = 0;
  const end = all.findIndex((it, index) => index >= linesMax || (bytes += Buffer.byteLength(it.line)) > BODY_BYTES_MAX);
  return all.splice(0, end < 0 ? all.length : Math.max(1, end));
}

interface Line<T> {
  text: string;
  effort: Effort;
  end?: Answer<T> | CrankError;
}

export async function sendAll<T>(nodes: Nodes, requests: Keyed[], effortFor: (request: Keyed) => Effort) {
  // All are written first, so that an argument that is not JSON throws before any has been sent.
  const written = requests.map((request) => ({ line: asLine(request), request }));
  const ends: (Answer<T> | CrankError)[] = [];
  while (written.length > 0) {
    const lines: Line<T>[] = takeBody(written).map((it) => ({ text: it.line, effort: effortFor(it.request) }));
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
  let pauseMs = 0;
  const texts = lines.map((line) => line.text);
  await exchange<T>(nodes, texts, lines[0]!.effort.attemptLimitMs(), (index, told) => {
    const line = lines[index]!;
    const next = told instanceof Setback ? line.effort.after(told.problem) : told;
    if (typeof next === "number") pauseMs = Math.max(pauseMs, next);
    else line.end = next;
  });
  return pauseMs;
}

/** Sends lines in one request, and tells what became of each, once and as soon as that is known. */
export async function exchange<T>(
  nodes: Nodes,
  lines: string[],
  silenceMs: number,
  tell: (index: number, told: Answer<T> | Setback) => void,
): Promise<void> {
  const headers = { "content-type": "application/x-ndjson" };
  let isProxied = false;
  const onProxy = () => void (isProxied = true);
  const message = { method: "POST", target: "/v1/batch", headers, body: lines.join(""), onProxy } as const;
  const url = nodes.current;
  const untold = new Set(lines.keys());
  const fail = (indices: Iterable<number>, problem: Problem) => {
    nodes.blame(url, problem);
    const setback = new Setback(problem);
    for (const index of indices) if (untold.delete(index)) tell(index, setback);
  };
  try {
    for await (const text of nodes.attempt(message, silenceMs, "\n")) {
      type Numbered = Answer<T> & { index: number; status: number };
      const { index, status, ...answer } = objectIn<Numbered>(text, "index");
      if (status !== 200) fail([index], status === 202 ? running(answer.request) : problemIn(text, isProxied));
      else if (untold.delete(index)) tell(index, answer);
    }
    if (untold.size > 0) fail(untold, unanswered(`${url} ended the stream before it answered`));
  } catch (thrown) {
    fail(untold, problemOf(thrown));
  }
}
