// Stepping back and forth through the deliveries that changed an actor.
//
// Each delivery carries the root value after it, so a step costs nothing. Only a step past the end of what
// has been fetched, or a look at the actor's maps, takes another replay.

import { useState } from "preact/hooks";
import type { Delivery, Snapshot } from "../api/answers";
import type { Problem } from "../api/client";
import { useGet, useQuery } from "../api/query";
import { Branches } from "../parts/Branches";
import { gist } from "../parts/changes";
import { Crank, handlerOf, Stepper } from "../parts/Delivery";
import { Empty, Loaded, Table, Trouble } from "../parts/Panel";
import { Line, Value } from "../parts/Value";
import { to } from "../places";
import { count, moment, plain } from "../words";
import type { Address } from "./Actor";
import { historyOf, positionOf, Timeline } from "./timeline";

const ROWS = 200;

/** A step that runs no method says what became of a transaction's calls. */
const labelOf = (it: Delivery) =>
  handlerOf(it)?.method ?? ("step" in it.message ? it.message.step.split(",")[0] : "");

export function Past({ type, id, at = "" }: Address & { at?: string }) {
  const name = `${type}/${id}`;
  const [delivery, time] = at.split("@");
  const load = (signal: AbortSignal) => Timeline.open(name, { delivery, time }, signal);
  const first = useQuery(`${name} ${at}`, load);
  return (
    <>
      <Jump name={name} />
      <Loaded query={first} doing="Replaying its kernel">
        {(timeline) =>
          timeline.deliveries[0] ? (
            <Steps first={timeline} at={delivery} key={timeline.until} />
          ) : (
            <Empty>
              Nothing changed it up to batch {count(timeline.until)}.{" "}
              {at ? (
                <a href={to.actor(name)}>See its latest changes</a>
              ) : (
                <button onClick={first.again}>Look again</button>
              )}
            </Empty>
          )
        }
      </Loaded>
    </>
  );
}

function Jump({ name }: { name: string }) {
  const go = (event: SubmitEvent) => {
    event.preventDefault();
    const time = (event.target as HTMLFormElement).querySelector("input")!;
    location.hash = to.actor(name, `@${time.valueAsNumber}`);
  };
  return (
    <form class="buttons padded" onSubmit={go}>
      <label>
        Time (UTC) <input type="datetime-local" step="0.001" min="1970-01-01T00:00" required />
      </label>
      <button>Go there</button>
    </form>
  );
}

function Steps({ first, at }: { first: Timeline; at: string }) {
  const [timeline, setTimeline] = useState(first);
  const [chosen, choose] = useState(() => lastBy(first.deliveries, at));
  const [state, setState] = useState<"still" | "fetching" | "no more" | Problem>("still");
  const { name, deliveries } = timeline;
  const place = deliveries.indexOf(chosen);

  const fetchMore = async (by: -1 | 1) => {
    if (state === "fetching") return;
    setState("fetching");
    try {
      const more = await timeline.extend(by);
      const edge = more.deliveries.findIndex((it) => it.id === deliveries.at(by < 0 ? 0 : -1)!.id);
      const next = more.deliveries[edge + by];
      setTimeline(more.around(next ?? chosen));
      choose(next ?? more.deliveries.find((it) => it.id === chosen.id)!);
      setState(next ? "still" : "no more");
    } catch (problem) {
      setState(problem as Problem);
    }
  };
  const pick = (delivery: Delivery) => {
    choose(delivery);
    if (state !== "fetching") setState("still");
  };
  /** Makes the browser's Back button return to the chosen delivery. */
  const keepPlace = () =>
    history.replaceState(null, "", to.actor(name, `${chosen.id}@${chosen.time_ms}`));
  const step = (by: -1 | 1) =>
    deliveries[place + by] ? pick(deliveries[place + by]) : fetchMore(by);
  const part = timeline.partOf(chosen);
  return (
    <div class="past">
      <div>
        <div class="buttons padded">
          <button onClick={() => step(-1)}>← Back</button>
          <button onClick={() => step(1)}>Forward →</button>
          <span class="quiet" role="status">
            {state === "fetching" && "Replaying…"}
            {state === "no more" && "Nothing more changed it."}
          </span>
        </div>
        {typeof state === "object" && <Trouble problem={state} />}
        <Stepper
          label="Changes"
          deliveries={deliveries}
          chosen={chosen}
          choose={pick}
          beyond={fetchMore}
        >
          {(it) => (
            <div class="step">
              <time class="quiet">{moment(it.time_ms)}</time>
              <b class="name">{plain(labelOf(it))}</b>
              <span class="gist">
                {timeline.partOf(it) !== name && `branch ${it.kernel}: `}
                {gist(it)}
              </span>
            </div>
          )}
        </Stepper>
      </div>
      <section key={chosen.id} aria-label="Chosen delivery">
        <h3 class="padded">
          Delivery {chosen.id} <time class="quiet">{moment(chosen.time_ms)}</time>{" "}
          <a href={to.request(chosen.id)} onClick={keepPlace}>
            Trace its request →
          </a>
        </h3>
        <Crank of={chosen} />
        {part === name && (
          <>
            <h3 class="padded">State after it</h3>
            <div class="padded">
              <Value of={chosen.state.after} />
            </div>
          </>
        )}
        <Maps actor={historyOf(part)} batch={chosen.batch} />
      </section>
    </div>
  );
}

/** The last that is no later than a delivery, which need not itself have changed anything. */
function lastBy(deliveries: Delivery[], at: string): Delivery {
  const [kernel, batch, position] = at.split(".").map(Number);
  const isBy = (it: Delivery) =>
    it.kernel === kernel && (it.batch - batch || positionOf(it) - position) <= 0;
  return (at && deliveries.findLast(isBy)) || deliveries.at(-1)!;
}

function Maps({ actor, batch }: { actor: string; batch: number }) {
  const [isWanted, want] = useState(false);
  const snapshot = useGet<Snapshot>(isWanted ? `${actor}?batch=${batch}&limit=${ROWS}` : null);
  if (!isWanted) {
    return (
      <div class="padded">
        <button onClick={() => want(true)}>Show its maps at the end of batch {count(batch)}</button>
      </div>
    );
  }
  return (
    <Loaded query={snapshot} doing="Replaying">
      {({ rows, truncated, branches, totals }) => (
        <>
          {branches[0] && <Branches names={branches.map((branch) => branch.actor)} />}
          {totals && (
            <div class="padded">
              With its branches it owned <Value of={totals} />
            </div>
          )}
          <Table
            columns={["Map", "Key", `Value after batch ${count(batch)}`]}
            rows={rows}
            empty="Its maps had no rows."
          >
            {(row) => [
              plain(row.map),
              <Line of={row.key} />,
              <Value of={row.value} open={false} />,
            ]}
          </Table>
          {truncated && (
            <Empty>
              There are more. <code>crank state --limit</code> shows them all.
            </Empty>
          )}
        </>
      )}
    </Loaded>
  );
}
