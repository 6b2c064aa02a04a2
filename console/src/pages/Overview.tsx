// The front page: is all well, how fast does it go, and where does everything run?

import type { Cluster } from "../cluster/health";
import { useIncidents, useWatched, type Watched } from "../cluster/watch";
import { Chart } from "../parts/Chart";
import { Empty, Loaded, Needs, Panel } from "../parts/Panel";
import { to } from "../places";
import { clock, count, plain, plural, wait } from "../words";
import { Cards, fitsMatrix, Legend, Matrix, NodeGrid } from "./Placement";
import { Sites } from "./Sites";

const PAUSES_NAMED = 3;

export function OverviewPage() {
  const watched = useWatched();
  return (
    <Needs need="watch">
      <h1 class="unseen">Overview</h1>
      <Loaded query={watched} doing="Asking every node">
        {(watched) => <Wall {...watched} />}
      </Loaded>
    </Needs>
  );
}

function Wall({ cluster, samples, news }: Watched) {
  const { calls, reads, refused, unknown, p50_ms, p99_ms } = cluster.rates;
  const isSmall = fitsMatrix(cluster);
  const [figure, unit] = wait(p99_ms).split(" ");
  return (
    <>
      <div class="tiles">
        <Verdict cluster={cluster} />
        <section class="panel tile" aria-label="Throughput">
          <h2>Calls ended</h2>
          <p class="figure">
            {count(calls)} <small>a second</small>
          </p>
          <p class="quiet">
            {count(reads)} reads ·{" "}
            <span class={refused ? "warn" : ""}>{count(refused)} refused</span> ·{" "}
            <span class={unknown ? "warn" : ""}>{count(unknown)} unknown</span>
          </p>
          <Chart samples={samples} figures={[(it) => it.calls]} label={count} />
        </section>
        <section class="panel tile" aria-label="Wait">
          <h2>p99 wait, from the door to the outcome</h2>
          <p class="figure">
            {figure} <small>{unit}</small>
          </p>
          <p class="quiet">
            {p50_ms === null ? "No call has ended lately" : `median ${wait(p50_ms)}`}
          </p>
          <Chart samples={samples} figures={[(it) => it.p99_ms, (it) => it.p50_ms]} label={wait} />
        </section>
      </div>
      <div class="columns wall">
        <Panel title="Kernels" aside={<Legend />}>
          {isSmall ? <Matrix cluster={cluster} /> : <Cards cluster={cluster} />}
        </Panel>
        <div class="stack">
          {cluster.sites.length > 1 && <Sites sites={cluster.sites} />}
          {!isSmall && <NodeGrid cluster={cluster} />}
          <Panel title="What has changed" aside="since this page opened">
            {news.length === 0 && <Empty>Nothing. Elections, outages and halts appear here.</Empty>}
            <ol class="news scrolls">
              {news.map(({ time_ms, tone, text }) => (
                <li class={`tone-${tone}`}>
                  <time>{clock(time_ms)}</time> <span>{text}</span>
                </li>
              ))}
            </ol>
          </Panel>
        </div>
      </div>
    </>
  );
}

function Verdict({ cluster }: { cluster: Cluster }) {
  const { groups, nodes } = cluster;
  const { stalled = [], paused = [] } = useIncidents().data ?? {};
  const having = (...conditions: string[]) =>
    groups.filter((kernel) => conditions.includes(kernel.condition));
  const replicas = groups.flatMap((kernel) => kernel.replicas);
  const marked = (mark: string) => replicas.filter((it) => it.mark === mark).length;
  const down = nodes.filter((node) => !node.up).length;
  const lost = having("lost");
  const verdicts: [number, string, (number: number) => string][] = [
    [lost.filter((it) => !it.isControl).length, "bad", (it) => `${plural(it, "kernel")} stopped`],
    [lost.length, "bad", () => "Control stopped"],
    [marked("halted"), "bad", (it) => `${plural(it, "replica")} halted`],
    [having("stuck").length, "bad", (it) => `${plural(it, "kernel")} stuck`],
    [having("leaderless").length, "warn", (it) => `${plural(it, "kernel")} electing`],
    [down, "warn", (it) => `${plural(it, "node")} down`],
    [stalled.length, "warn", (it) => `${plural(it, "task")} stalled`],
    [paused.length, "warn", (it) => `${plural(it, "vat")} paused`],
    [having("weak").length, "warn", () => "Catching up"],
    [marked("behind"), "warn", (it) => `${plural(it, "replica")} behind`],
    [1, "good", () => "All is well"],
  ];
  const [number, tone, say] = verdicts.find(([number]) => number > 0)!;
  const serving = groups.filter(
    (it) => !it.isControl && !["lost", "stuck"].includes(it.condition) && it.leader !== null,
  );
  const shares: [string, number, number][] = [
    ["kernels serve", serving.length, cluster.kernels.length],
    ["nodes answer", nodes.length - down, nodes.length],
    ["replicas keep up", marked("leads") + marked("follows"), replicas.length],
  ];
  return (
    <section class={`panel tile verdict tone-${tone}`} aria-label="Health">
      <h2>Health</h2>
      <p class="figure">{say(number)}</p>
      <p class="quiet">
        {cluster.outage && "Too many nodes are down for replicas to be moved. "}
        {paused[0] && "Paused: "}
        {paused.slice(0, PAUSES_NAMED).map(({ kernel, vat }) => (
          <>
            <a class="name" href={to.kernel(kernel)}>
              {plain(vat)}
            </a>{" "}
          </>
        ))}
        {paused[PAUSES_NAMED] && `and ${count(paused.length - PAUSES_NAMED)} more`}
      </p>
      <div class="shares">
        {shares.map(([what, some, all]) => (
          <p>
            <b class={some < all ? "warn" : ""}>{count(some)}</b>
            <span class="quiet"> of {count(all)}</span>
            <small>{what}</small>
          </p>
        ))}
      </div>
    </section>
  );
}
