// What runs before any of the app's own code.

import "./ambient.ts";
import { Call } from "../call.ts";
import { secretsIn } from "../secret.ts";
import { defaultsOf, first, whole } from "./defaults.ts";
import { hasEnded, outcome, turns } from "./awaits.ts";
import "./hidden-awaits.ts";
import "./joins.ts";
import { explain } from "./blame.ts";

/** How the script puts into words an exception at the top of a file. */
declare let __explain: typeof explain;

__explain = explain;

/** What `compiler/lists.mjs` puts around the items of a list. */
declare let __sendIfCall: typeof Call.sendIfCall, __sendInWorkflow: typeof Call.sendInWorkflow;

__sendIfCall = Call.sendIfCall;
__sendInWorkflow = Call.sendInWorkflow;

/** What `compiler/awaits.mjs` makes of an `await`. */
declare let __hasEnded: typeof hasEnded, __outcome: typeof outcome;

__hasEnded = hasEnded;
__outcome = outcome;

/** What `compiler/tail-calls.mjs` puts into the functions of a loop through `then`. */
declare let __turns: typeof turns;

__turns = turns;

/** What `compiler/thenables.mjs` puts around a value whose `then` is read and not called. */
declare let __unsent: (value: unknown) => unknown;

__unsent = Call.unsent;

/** What `compiler/defaults.mjs` puts around a new object that only gives defaults. */
declare let __defaults: { of: typeof defaultsOf; first: typeof first; whole: typeof whole };

__defaults = { of: defaultsOf, first, whole };

/** What `compiler/secrets.mjs` puts around a literal. */
declare let __secretsIn: typeof secretsIn;

__secretsIn = secretsIn;

// With this accessor, an assignment to a record under the key `__proto__` would store nothing.
delete (Object.prototype as { __proto__?: unknown }).__proto__;
