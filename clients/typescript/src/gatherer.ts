// Lets calls and reads that are made at about the same time share one HTTP request.
//
// A request of its own costs this process eight times as much as a line of a batch.

import { type Answer, Setback, unanswered } from "./answer.js";
import { exchange, LINES_MAX, takeBody } from "./batch.js";
import type { Nodes } from "./nodes.js";

/** Each holds up to 65 places of its principal's allowance, and each line one. There are at least 4,096. */
const BATCHES_MAX = 16;
const LINES_OUT_MAX = 2 * LINES_MAX;
/** If no batch has ended for this long, they all wait for slow calls, and others must not wait behind those. */
const STUCK_MS = 100;

interface Waiting {
  line: string;
  dueMs: number;
  /** Whether a node has said that it runs. If not, it needs an answer by its own time, so that its error can name it. */
  wasRunning: boolean;
  resolve: (answer: Answer | undefined) => void;
  reject: (reason: unknown) => void;
}

export class Gatherer {
  readonly #waiting: Waiting[] = [];
  #batches = 0;
  #linesOut = 0;
  #isScheduled = false;
  #stuck: NodeJS.Timeout | undefined;

  constructor(
    private readonly nodes: Nodes,
    private readonly gatherMs = 0,
    private readonly linesOutMax = LINES_OUT_MAX,
  ) {}

  /** For calls that are known to run long, or are stuck behind such calls. A batch of those lasts ten seconds, so few begin in that time. */
  static forRunningCalls(nodes: Nodes): Gatherer {
    return new Gatherer(nodes, 1000, Infinity);
  }

  /** One attempt, which throws a `Setback` if it fails. Gives nothing if the line was not sent, and is to go another way. */
  attempt(line: string, limitMs: number, wasRunning: boolean): Promise<Answer | undefined> {
    return new Promise((resolve, reject) => {
      if (limitMs < 2 * this.gatherMs) return resolve(undefined);
      this.#waiting.push({ line, dueMs: performance.now() + limitMs, wasRunning, resolve, reject });
      this.#schedule();
    });
  }

  #schedule(): void {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    if (this.gatherMs > 0) setTimeout(() => this.#flush(), this.gatherMs);
    else setImmediate(() => this.#flush());
  }

  #flush(): void {
    this.#isScheduled = false;
    while (this.#waiting.length > 0 && this.#batches < BATCHES_MAX && this.#linesOut < this.linesOutMax) {
      clearTimeout(this.#stuck);
      this.#stuck = undefined;
      void this.#send(takeBody(this.#waiting, Math.min(LINES_MAX, this.linesOutMax - this.#linesOut)));
    }
    if (this.#waiting.length > 0) this.#stuck ??= setTimeout(() => this.#release(), STUCK_MS);
  }

  /** Has all that wait go another way. */
  #release(): void {
    this.#stuck = undefined;
    for (const { resolve } of this.#waiting.splice(0)) resolve(undefined);
  }

  async #send(batch: Waiting[]): Promise<void> {
    this.#batches++;
    this.#linesOut += batch.length;
    const latestMs = Math.max(...batch.map((it) => it.dueMs));
    const dueMs = Math.min(...batch.map((it) => (it.wasRunning ? latestMs : it.dueMs)));
    const limitMs = Math.max(1, dueMs - performance.now());
    const failAll = (reason: unknown) => batch.forEach((it) => it.reject(reason));
    // The exchange limits only silences, and other lines' answers end those.
    const late = new Setback(unanswered("no answer came in time"));
    const timers = batch.filter((it) => it.dueMs < dueMs).map((it) => setTimeout(it.reject, Math.max(1, it.dueMs - performance.now()), late));
    timers.push(setTimeout(failAll, limitMs + STUCK_MS, late));
    const lines = batch.map((it) => it.line);
    await exchange(this.nodes, lines, limitMs, (index, told) => {
      this.#linesOut--;
      if (told instanceof Setback) batch[index]!.reject(told);
      else batch[index]!.resolve(told);
    }).catch(failAll);
    timers.forEach(clearTimeout);
    this.#batches--;
    this.#schedule();
  }
}
