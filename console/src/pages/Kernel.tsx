// A kernel: its replicas, what it is busy with, and what operators have done to it.

import { isAway } from "../cluster/health";
import { useState } from "preact/hooks";
import type { LogbookEntry, Page, Standing, Traffic } from "../api/answers";
import { post } from "../api/client";
import { useGet } from "../api/query";
import type { Cluster } from "../cluster/health";
import { useWatched } from "../cluster/watch";
import { gist } from "../parts/changes";
import { Headline } from "../parts/Delivery";
import { Note, Order } from "../parts/Order";
import { Empty, Facts, Heading, Loaded, Needs, Panel, Table } from "../parts/Panel";
import { Actor, Hash, Line } from "../parts/Value";
import { to } from "../places";
import { useExport } from "../session";
import { count, moment, plain, plural } from "../words";
import { Condition } from "./Placement";
import { known, Replicas } from "./Replicas";

const TRAFFIC_PAUSE_MS = 2000;
const STANDING_PAUSE_MS = 5000;
const LISTED = 8;
const DELIVERIES = 30;

export function KernelPage({ id }: { id: number }) {
  const watched = useWatched();
  if (useExport()) {
    return (
      <>
        <Heading kind="Kernel" name={id} />
        <Deliveries kernel={id} atOnce />
      </>
    );
  }
  return (
    <Needs need="watch">
      <Loaded query={watched}>{({ cluster }) => <Running cluster={cluster} id={id} />}</Loaded>
    </Needs>
  );
}

function Running({ cluster, id }: { cluster: Cluster; id: number }) {
  const kernel = cluster.groups.find((it) => it.id === id);
  if (!kernel) return <Empty>The cluster has no kernel {id}.</Empty>;
  const most = (name: "checkpoint" | "stored") =>
    Math.max(0, ...kernel.replicas.map((replica) => replica[name] ?? 0));
  const behind = (batch: number) =>
    kernel.batch === null ? "–" : plural(Math.max(0, kernel.batch - batch), "batch", "batches");
  return (
    <>
      <Heading kind="Kernel" name={kernel.label}>
        <Condition of={kernel} />
      </Heading>
      <div class="panel strip">
        <Facts
          of={{
            Leader: kernel.leader === null ? "None" : `Node ${kernel.leader}`,
            Batch: known(kernel.batch),
            "Batches a second": known(kernel.pace),
            "Last checkpoint": most("checkpoint")
              ? `${behind(most("checkpoint"))} ago`
              : "None yet",
            "Archive lag": cluster.shared_store ? behind(most("stored")) : "No shared store",
          }}
        />
      </div>
      <Panel title="Replicas">
        <Replicas
          rows={kernel.replicas.map((replica) => ({ kernel, replica }))}
          first="Node"
          name={({ replica }) => <a href={to.node(replica.node)}>Node {replica.node}</a>}
        />
      </Panel>
      {isAway(kernel) && (
        <Empty>While the kernel does not serve, nothing inside it can be read.</Empty>
      )}
      {!isAway(kernel) && !kernel.isControl && (
        <>
          <Busy kernel={id} />
          <Levers kernel={id} />
          <Deliveries kernel={id} />
        </>
      )}
    </>
  );
}

function Busy({ kernel }: { kernel: number }) {
  const traffic = useGet<Traffic>(`/v1/kernels/${kernel}/traffic?most=${LISTED}`, TRAFFIC_PAUSE_MS);
  const span = traffic.data?.vats[0] && traffic.data.until_ms - traffic.data.since_ms;
  return (
    <div class="columns three">
      <Panel title="Hottest vats" aside={!!span && `over ${count(span / 1000)} s of work`}>
        <Loaded query={traffic}>
          {({ vats, fuel }) => (
            <Table
              columns={["Vat", "Share of fuel", "#Deliveries", "#Backlog"]}
              rows={vats}
              empty="Nothing has run lately."
            >
              {(vat) => [
                <Actor name={vat.vat} />,
                <Share percent={(100 * vat.fuel) / Math.max(1, fuel)} />,
                count(vat.deliveries),
                count(vat.backlog),
              ]}
            </Table>
          )}
        </Loaded>
      </Panel>
      <Panel title="Longest lanes">
        <Loaded query={traffic}>
          {({ lanes }) => (
            <Table
              columns={["From", "To", "#Kernel", "#Waiting"]}
              rows={lanes}
              empty="No message waits."
            >
              {(lane) => [
                <Actor name={lane.from} />,
                <Actor name={lane.to} />,
                lane.to_kernel,
                count(lane.messages),
              ]}
            </Table>
          )}
        </Loaded>
      </Panel>
      <Panel title="Stream backlogs">
        <Loaded query={traffic}>
          {({ streams }) => (
            <Table
              columns={["To", "#Unacknowledged", "#Waiting"]}
              rows={streams}
              empty="All that was sent has arrived."
            >
              {(stream) => [
                <a href={to.kernel(stream.peer)}>Kernel {stream.peer}</a>,
                count(stream.unacknowledged),
                count(stream.waiting),
              ]}
            </Table>
          )}
        </Loaded>
      </Panel>
    </div>
  );
}

const Share = ({ percent }: { percent: number }) => (
  <span class="share">
    <span>
      <i style={{ width: `${percent}%` }} />
    </span>
    {count(percent)}%
  </span>
);

function Levers({ kernel }: { kernel: number }) {
  const at = `/v1/kernels/${kernel}`;
  const standing = useGet<Standing>(`${at}/standing`, STANDING_PAUSE_MS);
  const parked = useGet<{ parked: { vat: string; waiting: number }[] }>(
    `${at}/parked`,
    STANDING_PAUSE_MS,
  );
  const logbook = useGet<{ logbook: LogbookEntry[] }>(`${at}/logbook`, 3 * STANDING_PAUSE_MS);
  const stopped = ({ paused }: Standing) => [
    ...paused.map((it) => ({ ...it, why: [it.principal, it.note].filter(Boolean).join(": ") })),
    ...(parked.data?.parked ?? []).map((it) => ({
      ...it,
      why: "Parked, for sending far too much",
    })),
  ];
  return (
    <div class="columns wide-last">
      <Panel title="Paused and parked vats">
        <Loaded query={{ ...standing, problem: standing.problem ?? parked.problem }}>
          {(data) => (
            <Table
              columns={["Vat", "Why", "#Waiting", ""]}
              rows={stopped(data)}
              empty="Every vat gets its turn."
            >
              {({ vat, why, waiting }) => [
                <Actor name={vat} />,
                plain(why),
                count(waiting),
                <Order
                  need="operate"
                  verb="Resume"
                  title={`Resume ${plain(vat)}`}
                  send={({ note }, key) =>
                    post("/v1/vats/resume", JSON.stringify({ vat, note }), key)
                  }
                  done={() => [standing, parked, logbook].forEach((query) => query.again())}
                >
                  <p>Its waiting messages are delivered, in order.</p>
                  <Note />
                </Order>,
              ]}
            </Table>
          )}
        </Loaded>
      </Panel>
      <Panel title="Logbook" aside={standing.data && `rules ${standing.data.rules}`}>
        <Loaded query={logbook}>
          {({ logbook }) => (
            <Table
              columns={["When (UTC)", "Who", "Command", "Note"]}
              rows={logbook.slice(-LISTED).reverse()}
              empty="No operator has given this kernel a command."
            >
              {({ time_ms, principal, command, of, note }) => [
                <span class="whole">{moment(time_ms).slice(0, 19)}</span>,
                plain(principal) || "–",
                <>
                  {command}{" "}
                  {command === "activate" ? (
                    <Hash of={(of as { module: string }).module} />
                  ) : (
                    <Line of={of} />
                  )}
                </>,
                plain(note),
              ]}
            </Table>
          )}
        </Loaded>
      </Panel>
    </div>
  );
}

/** On a cluster they cost a replay, so they are fetched only when asked for. */
function Deliveries({ kernel, atOnce = false }: { kernel: number; atOnce?: boolean }) {
  const [bounds, setBounds] = useState(atOnce ? "latest=true" : null);
  const page = useGet<Page>(
    bounds && `/v1/history/kernels/${kernel}/deliveries?limit=${DELIVERIES}&${bounds}`,
  );
  const { after = 0, until = 0, end = 0 } = page.data ?? {};
  const latest = () => (bounds === "latest=true" ? page.again() : setBounds("latest=true"));
  const buttons = bounds && (
    <>
      <button disabled={!after} onClick={() => setBounds(`latest=true&until=${after}`)}>
        ← Earlier
      </button>
      <button disabled={until >= end} onClick={() => setBounds(`after=${until}`)}>
        Later →
      </button>
      <button onClick={latest}>Latest</button>
    </>
  );
  return (
    <Panel title="Deliveries" aside={buttons}>
      <Needs need="audit">
        {bounds === null ? (
          <Empty>
            Only inputs are logged, so deliveries are found by replay.{" "}
            <button onClick={latest}>Show the latest</button>
          </Empty>
        ) : (
          <Loaded query={page} doing="Replaying">
            {({ deliveries }) => (
              <Table
                columns={["Delivery", "When (UTC)", "What", "Changed"]}
                rows={deliveries}
                empty="Nothing was delivered."
              >
                {(it) => [
                  <a class="name whole" href={to.request(it.id)}>
                    {it.id}
                  </a>,
                  <span class="whole">{moment(it.time_ms)}</span>,
                  <span class="whole">
                    <Headline of={it} />
                  </span>,
                  <small class="quiet">{gist(it)}</small>,
                ]}
              </Table>
            )}
          </Loaded>
        )}
      </Needs>
    </Panel>
  );
}
