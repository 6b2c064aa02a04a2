// Stepping back and forth through the deliveries that changed an actor.
//
// Each delivery carries the root value after it, so a step costs nothing. Only a step past the end of what
// has been fetched, or a look at the actor's maps, takes another replay.

import { useState } from "preact/hooks";
import type { Delivery, Page, Snapshot } from "../api/answers";
import { get, path, type Problem } from "../api/client";
import { useGet } from "../api/query";
import { Branches } from "../parts/Branches";
import { gist } from "../parts/changes";
import { Crank, Stepper } from "../parts/Delivery";
import { Empty, Loaded, Table, Trouble } from "../parts/Panel";
import { Line, Value } from "../parts/Value";
import { to } from "../places";
import { count, moment, plain } from "../words";
import type { Address } from "./Actor";

const PAGE = 25;
const KEPT_MAX = 2000;
const ROWS = 200;

export function Past({ type, id, at }: Address & { at?: string }) {
  const actor = path`/v1/history/actors/${type}/${id}`;
  const until = at ? path`&until=${at.split(".")[1]}` : "";
  const first = useGet<Page>(`${actor}/changes?limit=${PAGE}&latest=true${until}`);
  return (
    <Loaded query={first} doing="Replaying its kernel">
      {(page) =>
        page.deliveries[0] ? (
          <Steps name={`${type}/${id}`} actor={actor} first={page} at={at} key={page.until} />
        ) : (
          <Empty>
            Nothing changed it up to batch {count(page.until)}.{" "}
            {at ? (
              <a href={to.actor(`${type}/${id}`)}>See its latest changes</a>
            ) : (
              <button onClick={first.again}>Look again</button>
            )}
          </Empty>
        )
      }
    </Loaded>
  );
}

function Steps(props: { name: string; actor: string; first: Page; at?: string }) {
  const { name, actor, first, at } = props;
  const [page, setPage] = useState(first);
  const [chosen, choose] = useState(() => lastBy(first.deliveries, at));
  const [state, setState] = useState<"still" | "fetching" | "no more" | Problem>("still");
  const place = page.deliveries.indexOf(chosen);

  const fetchMore = async (by: -1 | 1) => {
    if (state === "fetching") return;
    if (by < 0 && page.after === 0) return setState("no more");
    setState("fetching");
    try {
      const bounds = by < 0 ? `latest=true&until=${page.after}` : `after=${page.until}`;
      const more = await get<Page>(`${actor}/changes?limit=${PAGE}&${bounds}`);
      const next = more.deliveries.at(by < 0 ? -1 : 0);
      const [early, late] = by < 0 ? [more, page] : [page, more];
      const deliveries = [...early.deliveries, ...late.deliveries];
      const isFull = next && deliveries.length > KEPT_MAX;
      setPage(isFull ? more : { ...late, after: early.after, deliveries });
      if (next) choose(next);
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
  const keepPlace = () => history.replaceState(null, "", to.actor(name, chosen.id));
  const step = (by: -1 | 1) =>
    page.deliveries[place + by] ? pick(page.deliveries[place + by]) : fetchMore(by);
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
          deliveries={page.deliveries}
          chosen={chosen}
          choose={pick}
          beyond={fetchMore}
        >
          {(it) => (
            <div class="step">
              <time class="quiet">{moment(it.time_ms).slice(11)}</time>
              <b class="name">{plain(it.handler?.method ?? "")}</b>
              <span class="gist">{gist(it)}</span>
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
        <h3 class="padded">State after it</h3>
        <div class="padded">
          <Value of={chosen.state.after} />
        </div>
        <Maps actor={actor} batch={chosen.batch} />
      </section>
    </div>
  );
}

/** The last that is no later than a delivery, which need not itself have changed anything. */
function lastBy(deliveries: Delivery[], at?: string): Delivery {
  const [, batch, position] = at?.split(".").map(Number) ?? [0, Infinity, 0];
  const isBy = (it: Delivery) => it.batch < batch || Number(it.id.split(".")[2]) <= position;
  return deliveries.findLast(isBy) ?? deliveries[0];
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
