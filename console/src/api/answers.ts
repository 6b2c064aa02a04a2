// What the API answers. docs/guide/http.md and docs/operations/api.md list its routes.

/** An actor's own data. An integer that a number cannot hold is a bigint. */
export type Json = null | boolean | number | bigint | string | Json[] | { [name: string]: Json };

export type Role = "client" | "auditor" | "operator" | "admin";

export interface Bearer {
  principal: string;
  role: Role;
  /** Only `crank console` says this. */
  export?: { location: string; kernels: { id: number; end: number; checkpoints: number }[] };
}

export interface Rates {
  calls: number;
  reads: number;
  refused: number;
  unknown: number;
  p50_ms: number | null;
  p99_ms: number | null;
}

export interface Node {
  id: number;
  url: string;
  up: boolean;
  site: string;
  zone: string;
  standing: string;
  rates: Rates | null;
}

export interface Site {
  name: string;
  nodes: number;
  up: number;
  leads: number;
  lost: boolean;
  standby: boolean;
  needed: string | null;
  verdict: string;
}

export interface Replica {
  node: number;
  state: "serving" | "catching_up" | "halted" | "unreachable";
  batch: number | null;
  hash: string | null;
  reason?: string | null;
  obstacle?: "sealed" | "shut" | "cut_off" | null;
  answers?: boolean;
  diverged_at?: number | null;
  term?: number;
  committed?: number;
  checkpoint?: number;
  history?: number;
  stored?: number;
}

export interface Kernel {
  id: number;
  leader: number | null;
  replicas: Replica[];
  joining: number[];
  leaving: number[];
  standbys: number[];
  condition: "sealed" | "shut" | "lost" | "waiting" | "halted" | "leaderless" | "weak" | "well";
}

export interface Concern {
  grave: boolean;
  title: string;
  details: string[];
}

export interface Overview {
  name: string;
  node: number;
  time_ms: number;
  /** The gravest first. */
  concerns: Concern[];
  shared_store: boolean;
  rates: Rates;
  sites: Site[];
  nodes: Node[];
  kernels: Kernel[];
  control: Kernel;
}

export interface Traffic {
  since_ms: number;
  until_ms: number;
  fuel: number;
  vats: { vat: string; fuel: number; deliveries: number; backlog: number }[];
  lanes: { from: string; to: string; to_kernel: number; messages: number }[];
  streams: { peer: number; unacknowledged: number; waiting: number }[];
}

export interface Standing {
  rules: number;
  quotas: Record<string, number>;
  paused: { vat: string; time_ms: number; principal: string; note: string; waiting: number }[];
}

export interface LogbookEntry {
  batch: number;
  time_ms: number;
  principal: string;
  note: string;
  command: string;
  of: Json;
}

export interface Invocation {
  type: string;
  id: string;
  method: string;
  args?: Json;
}

export interface Portrait {
  kernel: number;
  batch: number;
  vat: string;
  /** None unless it is split. Each one is on the kernel of its place in this list. */
  branches: string[];
  branch_of: string | null;
  root: { value: Json } | null;
  maps: { name: string; rows: { key: Json; value: Json }[]; next: string | null }[];
  tasks: { invocation: Invocation; calls: number; wakes_ms: number | null; undos: number }[];
  task_count: number;
  timers: { due_ms: number; invocation: Invocation | null }[];
}

export interface Incident {
  number: number | bigint;
  delivery: { kernel: number; batch: number; position: number };
  time_ms: number;
  code: string;
  detail: string;
  invocation: Invocation | null;
  sender: string | null;
  request: string | null;
  failed_undos: Invocation[];
  unsent_undos: Invocation[];
  holds: Json[];
  /** Whether it is about one withheld call, or about all that its kernel withholds. */
  withheld: "call" | "all" | null;
  repairs: {
    principal: string;
    invocation: Invocation;
    ended: { outcome: string; detail?: string } | null;
  }[];
}

export interface Method {
  name: string;
  docs: string;
  kind: "Update" | "View";
  access: "Public" | "Internal" | { Only: string[] };
  argument_schema: string;
}

export interface ActorType {
  name: string;
  docs: string;
  vats: "OneEach" | { Pool: number };
  beside?: string | null;
  methods: Method[];
}

export interface App {
  module: string;
  manifest: { name: string; version: string; types: ActorType[] };
}

export interface Apps {
  kernels: number;
  apps: App[];
}

export interface Version {
  name: string;
  version: string;
  module: string;
  release: number;
  time_ms: number;
  role: string;
  tasks: number;
}

export interface Call {
  actor: string;
  method: string;
  argument: Json;
}

export interface Failure {
  kind: string;
  message: string;
}

export type Outcome =
  { status: "returned"; result: Json } | { status: "failed" | "stalled"; failure: Failure };

export interface Fetch {
  key: string;
  request: Json;
}

export type Message =
  | ({ kind: "start" } & Call)
  | ({ kind: "reply" } & Outcome)
  | ({ kind: "fetch" } & Fetch)
  | { kind: "cancel" | "transaction"; step: string }
  | { kind: "wake" };

export interface Delivery {
  id: string;
  kernel: number;
  batch: number;
  time_ms: number;
  fuel: number;
  cause: string | null;
  message: Message;
  caller: string | null;
  handler: Call | null;
  state: { before: Json; after: Json };
  /** The calls that a transaction made inside it. */
  calls?: (Call & { depth: number; outcome: Outcome | null })[];
  /** How many earlier attempts that transaction has had. */
  attempt?: number;
  /** One with an `actor` is not the handler's, and one with no `map` is of the fields. */
  writes: { actor?: string; map: string | null; key: Json; before: Json; after: Json }[];
  sends: (Message & { kernel: number })[];
  alarms: (Message & { due_ms: number })[];
  fetches: Fetch[];
  events: { topic: string; data: Json }[];
  logs: { level: string; text: string }[];
  failure: Failure | null;
  outcome: Outcome | null;
}

export interface Trace {
  request: string | null;
  outcome: Outcome | null;
  deliveries: Delivery[];
  pending: (Message & { cause: string; kernel: number })[];
  truncated: boolean;
}

export interface Page {
  kernel: number;
  after: number;
  until: number;
  end: number;
  branches: string[];
  deliveries: Delivery[];
}

export interface Snapshot {
  batch: number;
  state: Json;
  rows: { map: string; key: Json; value: Json }[];
  truncated: boolean;
  branches: { actor: string }[];
  totals: Record<string, Json> | null;
}
