// The front page: is all well, how fast does it go, and where does everything run?

import type { Concern } from "../api/answers";
import { type Cluster, isAway } from "../cluster/health";
import { useIncidents, useWatched, type Watched } from "../cluster/watch";
import { Chart } from "../parts/Chart";
import { Empty, Loaded, Needs, Panel } from "../parts/Panel";
import { to } from "../places";
import { clock, count, plain, plural, sentence, wait } from "../words";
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
          {cluster.sites[0] && <Sites sites={cluster.sites} />}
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
  const { groups, nodes, concerns } = cluster;
  const incidents = useIncidents().data;
  const { stalled = [], paused = [], silent = [] } = incidents ?? {};
  const replicas = groups.flatMap((kernel) => kernel.replicas);
  const marked = (mark: string) => replicas.filter((it) => it.mark === mark).length;
  const down = nodes.filter((node) => !node.up).length;
  const counted = (grave: boolean, number: number, noun: string, state: string): Concern[] =>
    number > 0 ? [{ grave, title: `${plural(number, noun)} ${state}`, details: [] }] : [];
  const stuck = groups.filter((it) => it.condition === "stuck");
  const [worst] = [
    ...concerns.filter((it) => it.grave),
    ...counted(true, stuck.length, "kernel", "stuck"),
    ...concerns.filter((it) => !it.grave),
    ...counted(false, stalled.length, "task", "stalled"),
    ...counted(false, paused.length, "vat", "paused"),
    ...counted(false, marked("behind"), "replica", "behind"),
    ...counted(false, silent.length, "kernel", "not heard"),
  ];
  const tone = worst ? (worst.grave ? "bad" : "warn") : incidents ? "good" : "plain";
  const serving = groups.filter(
    (it) => !it.isControl && !isAway(it) && !stuck.includes(it) && it.leader !== null,
  );
  const shares: [string, number, number][] = [
    ["kernels serve", serving.length, cluster.kernels.length],
    ["nodes answer", nodes.length - down, nodes.length],
    ["replicas keep up", marked("leads") + marked("follows"), replicas.length],
  ];
  return (
    <section class={`panel tile verdict tone-${tone}`} aria-label="Health">
      <h2>Health</h2>
      <p class="figure">{worst?.title ?? (incidents ? "All is well" : "Asking every kernel")}</p>
      <p class="quiet">
        {worst?.details[0] && `${sentence(plain(worst.details[0].replace("\n ", ";")))}. `}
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
