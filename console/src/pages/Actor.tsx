// An actor: what it holds and waits for now, what changed it, and a form to call it.

import { useState } from "preact/hooks";
import type { Portrait, Snapshot, Standing } from "../api/answers";
import { get, path } from "../api/client";
import { useGet, useQuery } from "../api/query";
import { Branches } from "../parts/Branches";
import { Empty, Heading, Loaded, Needs, Panel, Table } from "../parts/Panel";
import { Line, Value } from "../parts/Value";
import { to } from "../places";
import { useExport, useMay } from "../session";
import { count, moment, plain } from "../words";
import { CallForm } from "./CallForm";
import { Past } from "./Past";

const ROWS = 10;

export interface Address {
  type: string;
  id: string;
}

/** `at` is where to begin in its past: a delivery, a time as `@MS`, or both. */
export function ActorPage({ type, id, at }: Address & { at?: string }) {
  const isLive = !useExport();
  const state = path`/v1/state/${type}/${id}?most=${ROWS}`;
  // To find an actor's tasks, its kernel passes over all of them. So this is never polled.
  const portrait = useGet<Portrait>(useMay("audit") && isLive ? state : null);
  const [round, setRound] = useState(0);
  const refresh = () => {
    portrait.again();
    setRound((round) => round + 1);
  };
  const home = portrait.data?.branch_of;
  const past = (
    <Panel title="History" aside="Each delivery that changed it. ↑ ↓ step">
      <Needs need="audit">
        <Past type={type} id={id} at={at} key={round} />
      </Needs>
    </Panel>
  );
  return (
    <>
      <Heading kind="Actor" name={<bdi class="name">{plain(`${type}/${id}`)}</bdi>}>
        {portrait.data && (
          <span class="quiet">
            vat <bdi class="name">{plain(portrait.data.vat)}</bdi> on{" "}
            <a href={to.kernel(portrait.data.kernel)}>kernel {portrait.data.kernel}</a>
          </span>
        )}
        {portrait.data && <Pause of={portrait.data} key={round} />}
        {home && (
          <span class="quiet">
            a branch of{" "}
            <a class="name" href={to.actor(home)}>
              {plain(home)}
            </a>
          </span>
        )}
      </Heading>
      {portrait.data?.branches[0] && (
        <Panel title="Split" aside="State shows the home’s part, and History that of every part">
          <Branches names={portrait.data.branches} />
          <Totals type={type} id={id} key={round} />
        </Panel>
      )}
      {at && past}
      {isLive && (
        <div class="columns">
          <Panel
            title="State"
            aside={
              portrait.data && (
                <>
                  as of batch {count(portrait.data.batch)}
                  <button onClick={refresh}>Refresh</button>
                </>
              )
            }
          >
            <Needs need="audit">
              <Loaded query={portrait}>{(it) => <Stored of={it} from={state} />}</Loaded>
            </Needs>
          </Panel>
          <div class="stack">
            {!home && <CallForm type={type} id={id} done={refresh} />}
            {portrait.data && <Waiting of={portrait.data} />}
          </div>
        </div>
      )}
      {!at && past}
    </>
  );
}

function Pause({ of: { kernel, vat } }: { of: Portrait }) {
  const standing = useGet<Standing>(`/v1/kernels/${kernel}/standing`);
  const pause = standing.data?.paused.find((it) => it.vat === vat);
  if (!pause) return null;
  return <span class="badge warn">paused{pause.note && `: ${plain(pause.note)}`}</span>;
}

/** What a split actor owns as a whole. It names no batch, since branches go on while the home's kernel is idle. */
function Totals({ type, id }: Address) {
  const snapshot = useGet<Snapshot>(path`/v1/history/actors/${type}/${id}?limit=1`);
  return (
    <Loaded query={snapshot} doing="Adding up its branches">
      {({ totals }) =>
        totals && (
          <div class="padded">
            With its branches it owns <Value of={totals} />
          </div>
        )
      }
    </Loaded>
  );
}

function Stored({ of, from }: { of: Portrait; from: string }) {
  if (!of.root && of.maps.every((map) => !map.rows[0])) {
    return <Empty>It has stored nothing. An actor comes to be with its first write.</Empty>;
  }
  return (
    <>
      {!of.branch_of && (
        <div class="padded">
          <Value of={of.root?.value} />
        </div>
      )}
      {of.maps.map((map) => (
        <Rows key={map.name} first={map} from={from} batch={of.batch} />
      ))}
    </>
  );
}

function Rows({
  first,
  from,
  batch,
}: {
  first: Portrait["maps"][number];
  from: string;
  batch: number;
}) {
  const [start, setStart] = useState<string | null>(null);
  const page = start && from + path`&map=${first.name}&from=${start}`;
  // A later page must not be older than the batch that the panel names.
  const later = useQuery(page && `${page} ${batch}`, (signal) => get<Portrait>(page!, signal));
  const show = ({ rows, next }: typeof first) => (
    <>
      <Table
        columns={[`Key in “${plain(first.name)}”`, "Value"]}
        rows={rows}
        empty={`The map “${plain(first.name)}” has no rows.`}
      >
        {(row) => [<Line of={row.key} />, <Value of={row.value} open={false} />]}
      </Table>
      {(start || next) && (
        <div class="buttons padded">
          {start && <button onClick={() => setStart(null)}>First rows</button>}
          {next && <button onClick={() => setStart(next)}>Next rows →</button>}
        </div>
      )}
    </>
  );
  if (!start) return show(first);
  return (
    <Loaded query={later}>
      {({ maps }) => maps.filter((it) => it.name === first.name).map(show)}
    </Loaded>
  );
}

function Waiting({ of: { tasks, task_count, timers } }: { of: Portrait }) {
  const method = ({ method, args }: Portrait["tasks"][number]["invocation"]) => (
    <>
      <b class="name">{plain(method)}</b> {args != null && <Value of={args} open={false} />}
    </>
  );
  return (
    <>
      <Panel
        title="Waiting tasks"
        aside={task_count > 0 && `${tasks.length} of ${count(task_count)}`}
      >
        <Table
          columns={["Handler", "#Open calls", "#Undos", "Wakes (UTC)"]}
          rows={tasks}
          empty="No handler is waiting."
        >
          {(task) => [
            method(task.invocation),
            task.calls,
            task.undos,
            task.wakes_ms === null ? "–" : moment(task.wakes_ms),
          ]}
        </Table>
      </Panel>
      <Panel title="Timers">
        <Table columns={["Due (UTC)", "Runs"]} rows={timers} empty="No timer is set.">
          {({ due_ms, invocation }) => [moment(due_ms), invocation ? method(invocation) : "–"]}
        </Table>
      </Panel>
    </>
  );
}
