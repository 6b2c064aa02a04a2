// What a cluster lists: snapshots, tasks and log lines.

import type { Integer } from "./json.js";

/** A consistent cut through all kernels. At a close, no trade was open. */
export interface Snapshot {
  id: string;
  time_ms: number;
  close: boolean;
}

/** One thing that a task waits for. A reply names who owes it, if the token may know. */
export interface Wait {
  for: "sleep" | "condition" | "funds" | "transfer" | "escrow" | "reply";
  asset: string | null;
  until_ms: Integer | null;
  actor: string | null;
  method: string | null;
  stage: "in_transit" | "queued" | "paused" | "running" | "outside" | null;
}

/** A handler that waits. */
export interface Task {
  kernel: number;
  actor: string;
  method: string;
  request: string | null;
  began_ms: number;
  waiting_since_ms: number;
  failing: boolean;
  cancelling: boolean;
  waits: Wait[];
  wait_count: number;
}

/** Some tasks, oldest first. Those of `silent_kernels` are missing. */
export interface TaskPage {
  tasks: Task[];
  next: string | null;
  silent_kernels: number[];
}

/** One line that an actor has logged. */
export interface LogLine {
  time_ms: number;
  delivery: string;
  actor: string;
  level: "debug" | "info" | "warn" | "error";
  text: string;
}

/** Some lines, oldest first. With `gap`, earlier ones may no longer be kept. */
export interface LogPage {
  lines: LogLine[];
  next: string;
  gap: boolean;
  silent_kernels: number[];
}

/** A request's causal tree. */
export interface Trace {
  request: string | null;
  /** What its client was told, if it has ended. */
  outcome: unknown;
  /** Each has a `depth`, and is followed by those that it caused. */
  deliveries: Record<string, unknown>[];
  /** The messages and timers that are still on their way. */
  pending: Record<string, unknown>[];
  truncated: boolean;
}
