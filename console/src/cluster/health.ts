// What an overview means: which replicas and kernels are well, and which are not.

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
export type Mark = keyof typeof MARKS;

export const CONDITIONS = {
  well: "Serving",
  weak: "Short of a replica",
  leaderless: "No leader",
  stuck: "Stuck",
  halted: "Replica halted",
  lost: "No majority",
};
export type Condition = keyof typeof CONDITIONS;

export interface JudgedReplica extends Replica {
  mark: Mark;
  /** How many batches it is behind the first of its group. */
  lag: number | null;
}

export interface JudgedKernel extends Kernel {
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
    const condition = conditionOf(kernel, overview.time_ms - movedMs > STUCK_MS);
    return { ...kernel, replicas, isControl, label, name, batch, pace, movedMs, condition };
  });
  return { ...overview, nodes: overview.nodes.filter((it) => it.standing !== "removed"), groups };
}

function markOf(replica: Replica, kernel: Kernel, isBehind: boolean): Mark {
  if (replica.state === "halted") return "halted";
  if (replica.state === "unreachable") return "down";
  if (replica.node === kernel.leader) return "leads";
  if (replica.state === "catching_up") return "catching";
  return isBehind ? "behind" : "follows";
}

function conditionOf(kernel: Kernel, isStuck: boolean): Condition {
  const { replicas, joining, leaving, standbys, leader } = kernel;
  const voters = replicas.filter((it) => !standbys.includes(it.node) || leaving.includes(it.node));
  // Midway through a move, either the old group or the new may be the one that counts.
  const groups = [joining, leaving].map((apart) => voters.filter((it) => !apart.includes(it.node)));
  const hasMajority = (group: Replica[]) =>
    2 * group.filter((it) => it.answers).length > group.length;
  if (!groups.some(hasMajority)) return "lost";
  if (replicas.some((it) => it.state === "halted")) return "halted";
  if (leader === null) return "leaderless";
  if (isStuck) return "stuck";
  return groups.some((group) => group.every((it) => it.state === "serving")) ? "well" : "weak";
}

export const haltedIn = ({ groups }: Cluster) =>
  groups.flatMap((kernel) =>
    kernel.replicas.filter((it) => it.mark === "halted").map((replica) => ({ kernel, replica })),
  );

export const hostedOn = ({ groups }: Cluster, node: number) =>
  groups.flatMap((kernel) =>
    kernel.replicas.filter((it) => it.node === node).map((replica) => ({ kernel, replica })),
  );
