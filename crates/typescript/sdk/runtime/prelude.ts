// What runs before any of the app's own code.

import "./ambient.ts";
import { explain } from "./blame.ts";

/** How the script puts into words an exception at the top of a file. */
declare let __explain: typeof explain;

__explain = explain;
