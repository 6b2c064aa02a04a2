// TypeScript's own messages, where we know better what to do instead.

/** What actors lack, by the names under which authors look for it. */
const MISSING = [
  [/^(performance|hrtime|perf_hooks)$/, "the system clock differs between replicas: use `Date.now()`, which is the batch's time"],
  [/^(set|clear)(Timeout|Interval|Immediate)$|^timers/, "use `await ctx.sleep(ms)`, or a durable timer: `ctx.after(ms, ctx.me(..).method())`"],
  [/^crypto$/, "use `Math.random()`, which draws from the batch's logged seed"],
  [/^(fetch|XMLHttpRequest|WebSocket|https?|net)$/, "actors have no sockets: use `await ctx.fetch(url, ..)`, or `ctx.emit` an event"],
  [/^(fs|localStorage)/, "actors have no files: keep data in fields and tables"],
  [/^(process|require|Buffer|window|document|os|child_process)$/, "actors run in neither Node.js nor a browser: there is only the language, and `ctx`"],
];

const OLD_WRITES = `A migration has \`up(before)\`, \`down(after)\` and \`oldWrites\`.
  With \`oldWrites: {}\`, an old task, or the old version after a rollback, cannot overwrite or remove a value whose new fields are in use.
  To let it overwrite one, add \`merge: (stored, written) => ..\` there, which replaces the second parameter of \`up\`.
  What it keeps stays under its key, so if old code moves or swaps rows, return \`undefined\` for those that must stay whole.
  To let it remove one, add \`allowRemoval: true\`, which replaces \`mayDrop\`. Delete \`isMove\`.`;

const REMOVED_UNDO = /Property 'undoWith' does not exist on type 'Call<|Property 'undo' does not exist on type '\{ readonly id: string;|Type 'Call<.*>' is not assignable to type 'undefined'/;
const UNDO_BY = `\`ctx.undo\`, \`undoWith\` and a request's \`undo\` have been replaced by \`undoBy\`: whoever makes a change now registers its undo.
    For fields and rows, write \`ctx.undoBy(ctx.me(Wallet).refund(amount), () => { ..the changes.. })\`.
    For a call to another actor, write nothing here: have that actor's method register its undo, which is sent if this handler fails.
    For the escrow, use \`applyUndoable\` or \`commitUndoable\`; for a request to the outside, \`ctx.fetch(url, { undoBy: .. })\`.
    A one-way message, a timer or an event has no undo: await a call instead, or wrap it in \`ctx.keepOnFailure(() => ..)\`.`;

export function advise(words) {
  if (REMOVED_UNDO.test(words)) return UNDO_BY;
  if (/'(oldWrites|isMove|mayDrop)'|to type '\(before: .*too few arguments/s.test(words)) return `${words}\n  ${OLD_WRITES}`;
  const missing = /^Cannot find (?:name|module) '(?:node:)?([^']+)'/.exec(words)?.[1];
  const instead = missing && MISSING.find(([pattern]) => pattern.test(missing));
  if (instead) return `actors have no \`${missing}\`; ${instead[1]}`;
  if (/'(number|-?[\d.]+|[ui](8|16|32))'/.test(words) && /'(bigint|u64|i64)'/.test(words)) {
    return `${words}\n  A 64-bit integer is a \`bigint\`: write \`5n\`, or convert with \`BigInt(..)\` or \`Number(..)\`.`;
  }
  if (/'Call<.*>'/.test(words)) return `${words}\n  A call has no result until it is awaited.`;
  return words;
}
