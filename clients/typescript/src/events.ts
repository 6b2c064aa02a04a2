// A kernel's events or an actor's feed, in order, through any number of broken connections.

import { objectIn, problemIn, problemOf, Setback, unanswered } from "./answer.js";
import { Effort } from "./effort.js";
import type { Message, Nodes } from "./nodes.js";
import { query } from "./request.js";

/** A node says something every ten seconds. */
const SILENCE_LIMIT_MS = 25_000;
/** How a node that stops ends every stream, however well it has served it. */
const STOPPING = /^this node is stopping/;
/** The last frame of a stream that is complete. */
const END = ": end";

/** Something that an actor emitted. */
export interface Event<T = unknown> {
  /** Give this as `after` to go on with the next event. */
  cursor: string;
  kernel: number;
  batch: number;
  time_ms: number;
  type: string;
  id: string;
  topic: string;
  data: T;
  /** The data's bytes, if JSON cannot hold it. */
  cbor_hex?: string;
  /** In a feed: the delivery that emitted it, for a trace. */
  delivery?: string;
  /** In a feed: the request that this delivery answered, if any. */
  request?: string;
  /** In a feed of many actors: those that it is addressed to, as `type/id`. */
  recipients?: string[];
}

/** Which events, and for how long. */
export interface FeedOptions {
  /** A cursor, "0" for the very first, "now", or for a feed a time in ISO form. By default, the oldest that is kept. */
  after?: string;
  topic?: string;
  /** If false, they end with the last that has been emitted. */
  follow?: boolean;
  /** Makes a loop that waits for the next event throw. */
  signal?: AbortSignal;
}

/** Of a kernel's events, those of some actors may be picked too. */
export interface EventOptions extends FeedOptions {
  type?: string;
  id?: string;
}

/**
 * From `Client.events` or `Client.feed`. Each loop over it goes on from where the last one stopped.
 *
 * A loop throws a `CrankError` if no node has served it for the client's timeout. The code
 * `cursor_expired` is final: the next event is no longer kept.
 */
export class Events<T = unknown> implements AsyncIterable<Event<T>> {
  /** How far it has read, which may be beyond the last event that it gave. */
  cursor: string | undefined;

  constructor(
    private readonly nodes: Nodes,
    private readonly path: string,
    private readonly options: EventOptions & { kernel?: number },
    private readonly timeoutMs: number,
  ) {
    this.cursor = options.after;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Event<T>> {
    const { kernel, type, id, topic, follow = true, signal } = this.options;
    for (let effort: Effort | undefined, streamsInVain = 0; ;) {
      let [hasOpened, hasServed] = [false, false];
      const url = this.nodes.current;
      const wanted = query({ kernel, after: this.cursor, type, id, topic, follow });
      const target = this.path + wanted;
      const message: Message = { method: "GET", target, signal, isEndless: true };
      try {
        for await (const frame of this.nodes.attempt(message, SILENCE_LIMIT_MS, "\n\n")) {
          if (frame === END) return;
          const event = this.#take(frame);
          // Even a stream that is stuck begins with a frame.
          hasServed = hasOpened || event !== undefined;
          hasOpened = true;
          if (event) yield event;
        }
        throw new Setback(unanswered(`${url} cut the stream short`));
      } catch (thrown) {
        const problem = problemOf(thrown);
        this.nodes.blame(url, problem);
        if (hasOpened) {
          hasServed ||= STOPPING.test(problem.detail);
          streamsInVain = !hasServed && problem.status !== 0 ? streamsInVain + 1 : 0;
          // A single one may have been quiet and well, until just before its end.
          if (streamsInVain <= 1) effort = undefined;
        }
        await (effort ??= new Effort(this.timeoutMs)).pause(problem, signal);
      }
    }
  }

  /** The cursor moves only past whole frames, so one that was cut off comes again. */
  #take(frame: string): Event<T> | undefined {
    const lines = frame.split("\n");
    const field = (name: string) => lines.find((line) => line.startsWith(name))?.slice(name.length);
    const data = field("data: ");
    if (field("event: ") === "error") throw new Setback(problemIn(data ?? ""));
    const event = data === undefined ? undefined : objectIn<Event<T>>(data, "cursor");
    this.cursor = field("id: ") ?? this.cursor;
    return event;
  }
}
