// The server judges each overview. This adds what shows only from one to the next: pace, lag and standing still.

import type { Kernel, Overview, Replica } from "../api/answers";

/** Replicas are not surveyed in one instant, so under load a small lag means nothing. */
const LAG_MIN = 50;
/** A kernel whose replicas all answer can still stand still, as when no majority agrees on a hash. */
const STUCK_MS = 10_000;

export const MARKS = {
  leads: "leads",
  follows: "follows",
  behind: "behind",
  catching: "catching up",
  down: "unreachable",
  halted: "halted",
};
/** These are too rare for the legend. */
export const OBSTACLES = { sealed: "sealed", shut: "shut", cut_off: "cut off" };
export type Mark = keyof typeof MARKS | keyof typeof OBSTACLES;
export const WORDS: Record<Mark, string> = { ...MARKS, ...OBSTACLES };

export const CONDITIONS = {
  well: "Serving",
  weak: "Short of a replica",
  leaderless: "No leader",
  stuck: "Stuck",
  halted: "Replica halted",
  waiting: "Awaits standbys",
  lost: "No majority",
  shut: "Shut",
  sealed: "Sealed",
};
export type Condition = keyof typeof CONDITIONS;

export interface JudgedReplica extends Replica {
  mark: Mark;
  /** How many batches it is behind the first of its group. */
  lag: number | null;
}

export interface JudgedKernel extends Omit<Kernel, "condition"> {
  replicas: JudgedReplica[];
  isControl: boolean;
  /** Its number, or "control". */
  label: string;
  name: string;
  condition: Condition;
  batch: number | null;
  /** Batches a second. */
  pace: number | null;
  /** When it last let a batch through its gate, or had none to. */
  movedMs: number;
}

export interface Cluster extends Overview {
  /** The control kernel is the last. */
  groups: JudgedKernel[];
}

export function judge(overview: Overview, before?: Cluster): Cluster {
  const seconds = before ? (overview.time_ms - before.time_ms) / 1000 : 0;
  const groups = [...overview.kernels, overview.control].map((kernel, place) => {
    const isControl = kernel === overview.control;
    const label = isControl ? "control" : String(kernel.id);
    const batches = kernel.replicas.flatMap((replica) => replica.batch ?? []);
    const batch = batches.length ? Math.max(...batches) : null;
    const earlier = before?.groups[place]?.batch;
    const isKnown = batch !== null && earlier != null && seconds > 0;
    const pace = isKnown ? Math.max(0, batch - earlier) / seconds : null;
    const replicas = kernel.replicas.map((replica) => {
      const lag = replica.batch === null ? null : batch! - replica.batch;
      const isBehind = (lag ?? 0) > Math.max(LAG_MIN, pace ?? Infinity);
      return { ...replica, lag, mark: markOf(replica, kernel, isBehind) };
    });
    const name = isControl ? "the control kernel" : `kernel ${label}`;
    const owes = kernel.replicas.some((replica) => (replica.committed ?? 0) > (batch ?? 0));
    const movedMs = owes && pace === 0 ? before!.groups[place].movedMs : overview.time_ms;
    const isStuck =
      ["well", "weak"].includes(kernel.condition) && overview.time_ms - movedMs > STUCK_MS;
    const condition: Condition = isStuck ? "stuck" : kernel.condition;
    return { ...kernel, replicas, isControl, label, name, batch, pace, movedMs, condition };
  });
  return { ...overview, nodes: overview.nodes.filter((it) => it.standing !== "removed"), groups };
}

function markOf(replica: Replica, kernel: Kernel, isBehind: boolean): Mark {
  if (replica.state === "halted") return "halted";
  if (replica.state === "unreachable") return "down";
  if (replica.obstacle) return replica.obstacle;
  if (replica.node === kernel.leader) return "leads";
  if (replica.state === "catching_up") return "catching";
  return isBehind ? "behind" : "follows";
}

/** Whether nothing inside it can be read. */
export const isAway = ({ condition }: JudgedKernel) =>
  ["sealed", "shut", "lost", "waiting"].includes(condition);

export const haltedIn = ({ groups }: Cluster) =>
  groups.flatMap((kernel) =>
    kernel.replicas.filter((it) => it.mark === "halted").map((replica) => ({ kernel, replica })),
  );

export const hostedOn = ({ groups }: Cluster, node: number) =>
  groups.flatMap((kernel) =>
    kernel.replicas.filter((it) => it.node === node).map((replica) => ({ kernel, replica })),
  );
