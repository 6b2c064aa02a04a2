// What has changed between two overviews, in words. One cause with many effects is one line.

import { list, named, sentence } from "../words";
import { type Cluster, haltedIn, type JudgedKernel } from "./health";

export interface News {
  time_ms: number;
  tone: "good" | "plain" | "warn" | "bad";
  text: string;
}

export function newsBetween(before: Cluster, now: Cluster): News[] {
  const news: News[] = [];
  const tell = (tone: News["tone"], text: string) =>
    news.push({ time_ms: now.time_ms, tone, text: sentence(text) });

  // A node that hears no other cannot tell whose fault that is.
  const isAlone = ({ nodes }: Cluster) =>
    nodes.length > 2 && nodes.filter((it) => it.up).length < 2;
  if (isAlone(before) !== isAlone(now)) {
    if (isAlone(now)) tell("bad", `node ${now.node} hears no other node`);
    else tell("good", `node ${now.node} hears others again`);
  }

  const wasUp = new Map(before.nodes.map((node) => [node.id, node.up]));
  for (const [tone, was, is, what] of [
    ["warn", true, false, "stopped answering"],
    ["good", false, true, "came back"],
    ["good", undefined, true, "joined"],
  ] as const) {
    const nodes = now.nodes.filter((it) => wasUp.get(it.id) === was && it.up === is);
    const ids = nodes.map((node) => node.id);
    if (ids.length && !isAlone(before) && !isAlone(now))
      tell(tone, `${named("node", ids)} ${what}`);
  }

  const kernels = (test: (is: JudgedKernel, was: JudgedKernel) => boolean) =>
    now.groups.filter((it, place) => before.groups[place] && test(it, before.groups[place]));
  const tellOf = (tone: News["tone"], some: JudgedKernel[], what: string) => {
    const labels = some.map((kernel) => kernel.label);
    if (some.length) tell(tone, `${some[1] ? named("kernel", labels) : some[0].name} ${what}`);
  };
  const isLost = (kernel: JudgedKernel) => ["lost", "shut", "sealed"].includes(kernel.condition);
  const lost = kernels((is, was) => isLost(is) && !isLost(was));
  const found = kernels((is, was) => !isLost(is) && isLost(was));
  const led = kernels((is, was) => is.leader !== null && is.leader !== was.leader);
  tellOf("bad", lost, "lost the majority");
  tellOf("good", found, "regained a majority");
  const leaders = [...new Set(led.map((kernel) => kernel.leader!))];
  tellOf("plain", led, `now led by node${leaders[1] ? "s" : ""} ${list(leaders)}`);

  for (const { kernel, replica } of missing(now, before)) {
    tell("bad", `${kernel.name} halted on node ${replica.node}`);
  }
  for (const { kernel, replica } of missing(before, now)) {
    const present = now.groups[kernel.id]?.replicas.find((it) => it.node === replica.node);
    if (present?.mark !== "down") tell("good", `${kernel.name} is rebuilt on node ${replica.node}`);
  }
  return news;
}

/** The replicas that are halted in one overview, and not in the other. */
function missing(one: Cluster, other: Cluster) {
  const others = new Set(haltedIn(other).map((it) => `${it.kernel.id} ${it.replica.node}`));
  return haltedIn(one).filter((it) => !others.has(`${it.kernel.id} ${it.replica.node}`));
}
