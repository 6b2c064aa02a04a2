// Each scribe keeps two books, and a transaction is a tree of visits to scribes. A visit notes how
// long a book was, and may add its word to it, so the answers fix the order of all transactions.

import { actor, ctx, ensure, Failure, method, Table, type u32, view } from "crankworks";

interface Visit {
  to: string;
  word: string;
  /** Where the book's length is kept, since fields and rows are locked apart. */
  book: "field" | "row";
  writes: boolean;
  reads_time: boolean;
  calls: Visit[];
  /** Whether the calls come before the visit's own step, after it, or after it and side by side. */
  order: "first" | "last" | "joined";
  /** A one-way message that the caller sends to this scribe just before the call. */
  notice: Visit | null;
  /** A one-way message, or with a delay a timer, that the visit leaves behind. */
  sequel: Visit | null;
  delay_ms: u32;
  end: "returns" | "fails" | "rolls back";
}

interface Note {
  word: string;
  place: u32;
  time: number | null;
}

const ENTRIES_PER_PAGE = 300;

/** A caller goes on after its callee's failure. */
function notesOf(reply: PromiseSettledResult<Note[]>): Note[] {
  if (reply.status === "fulfilled") return reply.value;
  if (reply.reason instanceof Failure && reply.reason.message.includes("as it was asked to")) return [];
  throw reply.reason;
}

@actor
export class Scribe {
  field: u32 = 0;
  rows = new Table<string, u32>();
  entries = new Table<string, Note>();

  @method async visit(visit: Visit): Promise<Note[]> {
    const notes = visit.order === "first" ? [] : [this.step(visit)];
    for (const calls of visit.order === "joined" ? [visit.calls] : visit.calls.map((call) => [call])) {
      for (const { to, notice } of calls) if (notice) ctx.actor(Scribe, to).visit(notice).send();
      const replies = await Promise.allSettled(calls.map((call) => ctx.actor(Scribe, call.to).visit(call)));
      notes.push(...replies.flatMap(notesOf));
    }
    if (visit.order === "first") notes.push(this.step(visit));
    const { sequel } = visit;
    if (sequel?.delay_ms) ctx.after(sequel.delay_ms, ctx.me(Scribe).visit(sequel));
    else if (sequel) ctx.actor(Scribe, sequel.to).visit(sequel).send();
    ensure(visit.end !== "fails", "it failed, as it was asked to");
    return visit.end === "rolls back" ? ctx.rollBack<Note[]>([]) : notes;
  }

  @view lengths(): { field: u32; row: u32 } {
    return { field: this.field, row: this.rows.get("length") ?? 0 };
  }

  @view page(from: string): [string, Note][] {
    return this.entries.entries({ from }).take(ENTRIES_PER_PAGE).toArray();
  }

  private step({ word, book, writes, reads_time }: Visit): Note {
    const place = book === "field" ? this.field : (this.rows.get("length") ?? 0);
    const note = { word, place, time: reads_time ? Date.now() : null };
    if (!writes) return note;
    if (book === "field") this.field = place + 1;
    else this.rows.set("length", place + 1);
    this.entries.set(`${book}/${String(place).padStart(9, "0")}`, note);
    ctx.emit("written", word);
    return note;
  }
}
