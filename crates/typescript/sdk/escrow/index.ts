// The escrow library: `ctx.escrow`, and the method and the view through which the parts of one actor talk.
//
// This folder follows `crates/sdk/src/escrow` file by file, and the reasons for the protocol are given there. The two
// must agree, since an upgrade may change an actor's language while it is split. `tests/typescript/twins.rs` checks it.

import { Call, registerUndo, type Target } from "../call.ts";
import { ctx } from "../context.ts";
import { type Amounts, type Escrow, type Hold, Refusal } from "../escrow.ts";
import { ensure } from "../failure.ts";
import { fail } from "../runtime/blame.ts";
import { branchOf, homeId } from "../runtime/branch.ts";
import { checkConflict } from "../runtime/isolation.ts";
import { types } from "../runtime/registry.ts";
import { scene } from "../runtime/scene.ts";
import { Ask, ask, begin, readVarint, seek, tell, waive, writeByte, writeVarint } from "../runtime/wire.ts";
import { wrap } from "./account.ts";
import * as branch from "./branch.ts";
import * as ending from "./ending.ts";
import { type Action, ANY_STATUS, type Changes, type Held, MESSAGE, type Message, NOTHING, shortStatus, type ToBranch, type ToHome, VERDICT, type Verdict } from "./formats.ts";
import { Home, type Request } from "./home.ts";
import { Lifecycle } from "./lifecycle.ts";
import * as store from "./store.ts";
import { total, totals } from "./totals.ts";

/** The view that gives a part's status. The kernel knows a type that has an escrow by it. */
const VIEW = "escrow_part";
const DESTROYED = "the actor was destroyed";
/** The shortest and the longest pause between two looks at whether a wait is over. */
const [PAUSE_MS_MIN, PAUSE_MS_MAX] = [8, 1000];
/** On a busy kernel a look can be late. A change allows for as much as it has waited so far, up to this. */
const LATENESS_MS_MAX = 30_000;

/** Gives a type that was just registered its escrow. */
export function addEscrow(actorType: string): void {
  const type = types.get(actorType)!;
  const common = { actorType, use: "none", overlaps: true, takesArgument: true } as const;
  type.methods.set(store.METHOD, { ...common, name: store.METHOD, argument: MESSAGE, result: VERDICT, handler: hear });
  type.methods.set(VIEW, { ...common, name: VIEW, argument: NOTHING, result: ANY_STATUS, handler: showStatus });
  type.escrow = escrow;
  type.destroy = ending.destroy;
  type.hasHeardOfDestroy = ending.hasHeardOfDestroy;
}

const escrow: Escrow = {
  apply: (amounts) => apply(amounts, false),
  applyUndoable: (amounts) => apply(amounts, true),

  async hold(amounts) {
    const changes = checked(amounts), decided = decide("hold", changes, false);
    const recovery = accept(decided instanceof Promise ? await decided : decided), name = store.newName();
    waive(() => store.setHold(name, { changes, recovery }));
    return new OpenHold(name);
  },

  deposit(amounts) {
    requireHome("deposit");
    const changes = checked(amounts);
    if (changes.some(([, amount]) => amount < 0n)) throw new RangeError("a deposit cannot be negative: use `apply`");
    const full = new Home().deposit(changes);
    if (full !== undefined) throw new Refusal("overflow", full);
  },

  total,
  totals,

  get isSplit() {
    return isBranch() || (store.status()?.branches ?? 0) > 0;
  },

  split() {
    requireHome("split");
    objectIf(new Lifecycle().split());
  },

  async merge() {
    requireHome("merge");
    objectIf(new Lifecycle().merge());
    const [{ generation }, beganMs] = [store.status()!, scene.nowMs];
    for (let status = store.status(); status?.generation === generation && status.branches > 0; status = store.status()) {
      await ctx.sleep(pauseMs(beganMs));
    }
  },
};

async function apply(amounts: Amounts, hasUndo: boolean): Promise<void> {
  const decided = decide("apply", checked(amounts), hasUndo);
  accept(decided instanceof Promise ? await decided : decided);
}

/** How a hold ends. */
type End = keyof Hold;

class OpenHold implements Hold {
  private hasEnded = false;

  constructor(private name: string) {}

  commit(): Promise<void> {
    return this.end("commit");
  }

  commitUndoable(): Promise<void> {
    return this.end("commitUndoable");
  }

  release(): Promise<void> {
    return this.end("release");
  }

  private async end(end: End): Promise<void> {
    if (this.hasEnded) throw new TypeError("the hold was already committed or released");
    this.hasEnded = true;
    const message = waiveIf(end !== "commit", () => this.endHere(end));
    if (message !== undefined) await callHome(message);
  }

  /** Ends the hold, or says what to ask of the home. */
  private endHere(end: End): ToHome | undefined {
    const held = store.hold(this.name), commits = end !== "release";
    if (held === undefined) return;
    const { changes, recovery } = held;
    store.setHold(this.name, undefined);
    if (!isBranch()) {
      new Home().end(changes, commits, recovery);
    } else if (branch.end(changes, commits, recovery) !== undefined) {
      return end === "commitUndoable" ? { commit_undoable: held } : { end_hold: { changes, commits, recovery } };
    }
    if (end === "commitUndoable") registerInverse("apply", changes, recovery);
  }
}

/** At the home, ends a hold that a branch could not. */
function endForBranch({ changes, recovery }: Held, end: End): void {
  waiveIf(end !== "commit", () => {
    new Home().end(changes, end !== "release", recovery);
    if (end === "commitUndoable") registerInverse("apply", changes, recovery);
  });
}

/** Gives a promise only if it has to wait. */
function decide(action: Action, changes: Changes, hasUndo: boolean): Verdict | Promise<Verdict> {
  const request = { action, changes };
  if (!isBranch()) return decideAtHome(request, hasUndo);
  const done = make(request, hasUndo, () => branch.attempt(action, changes));
  return "Ok" in done ? done : askHome(request, done.lacking, hasUndo);
}

/** Attempts some changes, and registers their undo exactly if they are made. A hold needs none, since the kernel finds those that are left open. */
function make<D extends Verdict | branch.AskHome | "wait">({ action, changes }: Request, hasUndo: boolean, attempt: () => D): D {
  if (!hasUndo) return waiveIf(action === "hold", attempt);
  return waive(() => {
    const decision = attempt();
    if (typeof decision === "object" && "Ok" in decision) registerInverse(action, changes, decision.Ok);
    return decision;
  });
}

/** Has the home take back changes that were just made or held, should the request fail. */
function registerInverse(action: Action, changes: Changes, recovery: number): void {
  registerUndo(Ask.Undo, writeHome(action === "hold"
    ? { end_hold: { changes, commits: false, recovery } }
    : { revert: { changes: changes.map(([asset, change]) => [asset, -change]), recovery } }));
}

function waiveIf<R>(isWaived: boolean, change: () => R): R {
  return isWaived ? waive(change) : change();
}

/** Has the home decide. Its yes comes with an undo, which the kernel keeps until the crank that hears it is committed. */
async function askHome(request: Request, lacking: number | null, hasUndo: boolean): Promise<Verdict> {
  const { action, changes } = request;
  for (let recovery = store.status()?.recovery ?? 0; ; ) {
    const call = awaitEscrow(action === "hold");
    const verdict = await callHome({ change: { action, changes, lacking, recovery, split: store.heard().split } });
    if ("Err" in verdict) return verdict;
    if (verdict.Ok === recovery) return make(request, hasUndo, () => (tellHeard(call), verdict));
    recovery = verdict.Ok;
  }
}

function decideAtHome(request: Request, hasUndo: boolean): Verdict | Promise<Verdict> {
  const beganMs = scene.nowMs;
  const attempt = () => {
    const home = new Home(), stayMs = pauseMs(beganMs) + Math.min(scene.nowMs - beganMs, LATENESS_MS_MAX);
    if (request.recovery !== undefined && request.recovery !== home.recovery) return { Ok: home.recovery };
    return make(request, hasUndo, () => home.attempt(request, stayMs));
  };
  const retry = async () => {
    for (;;) {
      awaitEscrow(false);
      await ctx.sleep(pauseMs(beganMs));
      const decision = attempt();
      if (decision !== "wait") return decision;
    }
  };
  const decision = attempt();
  return decision === "wait" ? retry() : decision;
}

/** Tells the kernel that the next call or sleep waits for a change to be decided, and returns its id. */
function awaitEscrow(isHold: boolean): number {
  const start = begin(Ask.AwaitEscrow);
  writeByte(isHold ? 1 : 0);
  ask(start);
  const call = readVarint();
  seek(start);
  return call;
}

function tellHeard(call: number): void {
  const start = begin(Ask.Heard);
  writeVarint(call);
  tell(start);
}

/** No handler may catch a failure of this call, since it could not know what became of its changes. */
function callHome(message: ToHome): Promise<Verdict> {
  return writeHome(message).catch((failure) => fail("error", failure.message));
}

function writeHome(message: ToHome): Call<Verdict> {
  const target: Target = scene.type.methods.get(store.METHOD)!;
  return new Call<Verdict>(target, homeId(scene.id), message);
}

function hear(message: Message): Verdict | Promise<Verdict> {
  const [asker, number] = [callingBranch(), branchOf(scene.id)], toHome = message as ToHome;
  if (typeof message === "object" && "abandon" in message) {
    const { name, commits } = message.abandon, hold = new OpenHold(name);
    return (commits ? hold.commit() : hold.release()).then(() => ({ Ok: 0 }));
  } else if (number !== undefined) {
    branch.hear(number, message as ToBranch);
  } else if (typeof toHome === "object" && "end_hold" in toHome) {
    endForBranch(toHome.end_hold, toHome.end_hold.commits ? "commit" : "release");
  } else if (typeof toHome === "object" && "commit_undoable" in toHome) {
    endForBranch(toHome.commit_undoable, "commitUndoable");
  } else if (typeof toHome === "object" && "revert" in toHome) {
    const decided = decideAtHome({ action: "apply", changes: toHome.revert.changes, reverts: toHome.revert.recovery }, false);
    return Promise.resolve(decided).then((verdict) => ({ Ok: accept(verdict) }));
  } else if (typeof toHome === "object" && "change" in toHome) {
    const { action, changes, lacking: place, recovery, split } = toHome.change, status = store.status(), ended = status?.ended ?? 0;
    // In a recovery the branch may have lost the news, and be running a handler of the successor.
    if (status?.stage !== "recovering" && ending.isPredecessors(split, ended)) return fail("error", DESTROYED);
    const decided = decideAtHome({ action, changes, lacking: asker === undefined || place === null ? undefined : { branch: asker, place }, recovery }, true);
    // It may have gone while the change waited, and a recovery gives even its own branches a later number.
    const check = (verdict: Verdict) => ((store.status()?.ended ?? 0) !== ended || (ended > 0 && !ctx.exists) ? fail("error", DESTROYED) : verdict);
    return decided instanceof Promise ? decided.then(check) : check(decided);
  } else if (typeof toHome === "object" && "corrected" in toHome) {
    return fail("error", toHome.corrected.words);
  } else {
    new Home().hear(toHome);
  }
  return { Ok: 0 };
}

function showStatus() {
  callingBranch();
  const status = store.status();
  return status === undefined ? null : shortStatus(status);
}

/** The number of the branch that calls, unless the home does. Refuses every other actor. */
function callingBranch(): number | undefined {
  const isOwn = scene.callerType !== undefined && homeId(scene.callerName) === homeId(scene.id);
  return isOwn ? branchOf(scene.callerName) : fail("forbidden", "only the parts of one actor may use its escrow");
}

function isBranch(): boolean {
  return branchOf(scene.id) !== undefined;
}

function requireHome(what: string): void {
  ensure(!isBranch(), `a branch cannot ${what}: call the actor itself`);
}

function objectIf(why: string | undefined): void {
  ensure(why === undefined, `${scene.type.name}/${scene.id} ${why}`);
}

/** Gives the number of the last recovery, or throws the refusal. */
function accept(verdict: Verdict): number {
  if ("Err" in verdict) throw refusalOf(verdict);
  return verdict.Ok;
}

function refusalOf({ Err: why }: Extract<Verdict, { Err: unknown }>): Refusal {
  return "short" in why ? new Refusal("short", why.short) : new Refusal("overflow", why.overflow);
}

/** Half of the time waited so far, so that a long wait for a kernel that is down costs few cranks. */
function pauseMs(beganMs: number): number {
  return Math.min(Math.max(Math.floor((scene.nowMs - beganMs) / 2), PAUSE_MS_MIN), PAUSE_MS_MAX);
}

/** Everything is checked before the first write, since a handler may catch the exception and go on. */
function checked(amounts: Amounts): Changes {
  checkConflict();
  const changes: Changes = [];
  for (const asset of Object.keys(amounts)) {
    const given = amounts[asset], change = Number.isSafeInteger(given) ? BigInt(given) : given;
    if (typeof change !== "bigint" || wrap(change) !== change) {
      throw new RangeError(`the amount of \`${asset}\` is ${given}, which is not a whole number that fits an \`i64\``);
    }
    if (change !== 0n) changes.push([asset, change]);
  }
  return changes;
}
