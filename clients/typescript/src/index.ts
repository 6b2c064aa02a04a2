/** A client for Crankworks. Begin with {@link Client}. */

export { type Answer, CrankError, type Outcome, type Problem, type Receipt } from "./answer.js";
export { Client, type ClientOptions } from "./client.js";
export type { Event, EventOptions, Events, FeedOptions } from "./events.js";
export type { Integer } from "./json.js";
export type { LogLine, LogPage, Snapshot, Task, TaskPage, Trace, Wait } from "./lists.js";
export { type Call, newKey, type Read } from "./request.js";
