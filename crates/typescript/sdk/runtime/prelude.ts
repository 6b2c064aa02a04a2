// What runs before any of the app's own code.

import "./ambient.ts";
import { Call } from "../call.ts";
import { explain } from "./blame.ts";

/** How the script puts into words an exception at the top of a file. */
declare let __explain: typeof explain;

__explain = explain;

/** What `compiler/lists.mjs` puts around the items of a list. */
declare let __sendIfCall: typeof Call.sendIfCall;

__sendIfCall = Call.sendIfCall;

/** What `compiler/thenables.mjs` puts around a value whose `then` is read and not called. */
declare let __unsent: (value: unknown) => unknown;

__unsent = Call.unsent;

// With this accessor, an assignment to a record under the key `__proto__` would store nothing.
delete (Object.prototype as { __proto__?: unknown }).__proto__;
