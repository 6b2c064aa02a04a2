// The changes of an actor and of its branches, in one order of time.
//
// Each part lives on a kernel of its own, and is fetched a page at a time. A change is shown only once no part
// can have an unfetched one between it and the others, so stepping through them skips nothing.

import type { Delivery, Page } from "../api/answers";
import { get, path } from "../api/client";
import { splitActor } from "../places";

const PAGE = 25;
const KEPT_MAX = 2000;

/** All changes of one part in some stretch of batches. */
interface Stretch {
  name: string;
  page: Page;
  /** It may have changes after these. */
  hasMore: boolean;
}

export function historyOf(name: string) {
  const [type, id] = splitActor(name);
  return path`/v1/history/actors/${type}/${id}`;
}

export const positionOf = (delivery: Delivery) => Number(delivery.id.split(".")[2]);

const byTime = (a: Delivery, b: Delivery) =>
  a.time_ms - b.time_ms ||
  a.kernel - b.kernel ||
  a.batch - b.batch ||
  positionOf(a) - positionOf(b);

const fetchPage = (name: string, bounds: string, signal?: AbortSignal) =>
  get<Page>(`${historyOf(name)}/changes?limit=${PAGE}&${bounds}`, signal);

export class Timeline {
  readonly name: string;
  /** The last batch of the home's kernel that was looked at. */
  readonly until: number;
  readonly deliveries: Delivery[];
  /** The home comes first. */
  readonly #parts: Stretch[];

  private constructor(parts: Stretch[]) {
    [this.#parts, this.name, this.until] = [parts, parts[0].name, parts[0].page.until];
    const edges = (isOpen: (it: Stretch) => boolean, place: number) =>
      parts.filter(isOpen).flatMap((it) => it.page.deliveries.at(place) ?? []);
    const firsts = edges((it) => it.page.after > 0 && it.page.deliveries.length >= PAGE, 0);
    const lasts = edges((it) => it.hasMore, -1);
    const isSure = (it: Delivery) =>
      firsts.every((first) => byTime(first, it) <= 0) &&
      lasts.every((last) => byTime(it, last) <= 0);
    // One delivery may change the home and the branch beside it.
    const all = parts
      .flatMap((it) => it.page.deliveries)
      .filter(isSure)
      .sort(byTime);
    this.deliveries = all.filter((it, place) => it.id !== all[place - 1]?.id);
  }

  /** The latest changes, or those up to a time, or up to a delivery on the home's kernel. */
  static async open(name: string, at: { delivery?: string; time?: string }, signal: AbortSignal) {
    let until = at.time ? path`&until_ms=${at.time}` : "";
    const own = until || (at.delivery ? path`&until=${at.delivery.split(".")[1]}` : "");
    const page = await fetchPage(name, `latest=true${own}`, signal);
    if (own && !until) until = `&until_ms=${page.deliveries.at(-1)?.time_ms ?? 0}`;
    const parts = [{ name, page, hasMore: false }];
    for (const name of page.branches) {
      const page = await fetchPage(name, `latest=true${until}`, signal);
      parts.push({ name, page, hasMore: false });
    }
    return new Timeline(parts);
  }

  /** The same with earlier changes, or with later ones. */
  async extend(by: -1 | 1) {
    const parts = [...this.#parts];
    const edge = this.deliveries.at(by < 0 ? 0 : -1)!;
    for (const [place, { name, page, hasMore }] of parts.entries()) {
      const own = page.deliveries.at(by < 0 ? 0 : -1);
      const reachesFurther = own && by * byTime(own, edge) > 0;
      if (by < 0 ? reachesFurther || page.after === 0 : reachesFurther && hasMore) continue;
      const more = await fetchPage(
        name,
        by < 0 ? `latest=true&until=${page.after}` : `after=${page.until}`,
      );
      const [early, late] = by < 0 ? [more, page] : [page, more];
      const deliveries = [...early.deliveries, ...late.deliveries];
      const joined = { ...late, after: early.after, deliveries };
      parts[place] = { name, page: joined, hasMore: by < 0 ? hasMore : more.until < more.end };
      // It has split since, and these had no changes before that.
      for (const name of parts[1] ? [] : more.branches) {
        const page = { ...more, after: 0, until: 0, deliveries: [] };
        parts.push({ name, page, hasMore: true });
      }
    }
    return new Timeline(parts);
  }

  /** The same without what is far from a change, if it has grown too long. */
  around(change: Delivery) {
    if (this.deliveries.length <= KEPT_MAX) return this;
    const shorten = ({ name, page, hasMore }: Stretch): Stretch => {
      const all = page.deliveries;
      const place = all.findLastIndex((it) => byTime(it, change) <= 0);
      const [first, last] = [all[place - PAGE], all[place + PAGE]];
      const [after, until] = [first ? first.batch - 1 : page.after, last?.batch ?? page.until];
      const deliveries = all.filter((it) => it.batch > after && it.batch <= until);
      return { name, page: { ...page, after, until, deliveries }, hasMore: hasMore || !!last };
    };
    return new Timeline(this.#parts.map(shorten));
  }

  /** The name of the home if a delivery changed that, and otherwise of the branch. */
  partOf = (delivery: Delivery) =>
    this.#parts.find((it) => it.page.deliveries.some(({ id }) => id === delivery.id))!.name;
}
