// A request: every delivery that it caused, across kernels, as a waterfall.

import { useEffect, useState } from "preact/hooks";
import type { Delivery, Trace } from "../api/answers";
import { path } from "../api/client";
import { useGet } from "../api/query";
import { gist } from "../parts/changes";
import { Crank, Ending, handlerOf, Headline, hueOf, Said, Stepper } from "../parts/Delivery";
import { Facts, Heading, Loaded, Needs, Panel, Table } from "../parts/Panel";
import { to } from "../places";
import { useExport } from "../session";
import { count, moment, plain, plural } from "../words";

const LEVELS_MAX = 10;
const PAUSE_MS = 3000;

export function RequestPage({ subject }: { subject: string }) {
  return (
    <Needs need="audit">
      <Traced subject={subject} />
    </Needs>
  );
}

function Traced({ subject }: { subject: string }) {
  const isLive = !useExport();
  const trace = useGet<Trace>(path`/v1/history/traces/${subject}`);
  useEffect(() => {
    if (!isLive || !trace.data || trace.data.outcome || !trace.data.request) return;
    const timer = setTimeout(trace.again, PAUSE_MS);
    return () => clearTimeout(timer);
  }, [trace.data]);
  return (
    <>
      <Heading kind="Request" name={<code>{plain(trace.data?.request ?? subject)}</code>} />
      <Loaded query={trace} doing="Replaying the history to follow it">
        {(trace) => <Waterfall trace={trace} subject={subject} />}
      </Loaded>
    </>
  );
}

function Waterfall({ trace, subject }: { trace: Trace; subject: string }) {
  const { deliveries, outcome, pending } = trace;
  const [first] = deliveries;
  const [chosenId, chooseId] = useState(subject);
  const chosen = deliveries.find((it) => it.id === chosenId) ?? first;
  const choose = (delivery: Delivery) => chooseId(delivery.id);
  const handler = handlerOf(chosen);
  const kernels = [...new Set(deliveries.map((it) => it.kernel))];
  const times = deliveries.map((it) => it.time_ms);
  const [start, end] = [Math.min(...times), Math.max(...times)];
  const across = (ms: number) => (100 * (ms - start)) / Math.max(1, end - start);
  const byId = new Map(deliveries.map((it) => [it.id, it]));
  const limbs = limbsOf(deliveries);

  const row = (delivery: Delivery) => {
    // Each kernel has its own clock, so a delivery can seem to come a little before its cause.
    const sent = Math.min(delivery.time_ms, (byId.get(delivery.cause!) ?? delivery).time_ms);
    const after = delivery.time_ms - first.time_ms;
    const [left, right] = [across(sent), across(delivery.time_ms)];
    return (
      <div class={`fall ${hueOf(delivery.kernel, kernels)}`}>
        <span class="kernel-tag">kernel {delivery.kernel}</span>
        <div class="branch">
          {limbs.get(delivery.id)!.map((limb) => (
            <i class={limb} />
          ))}
          <div class="what">
            <Headline of={delivery} />
            <span class="gist">{gist(delivery) || "no change"}</span>
          </div>
        </div>
        <div class="track">
          <i style={{ left: `${left}%`, width: `${right - left}%` }} />
        </div>
        <span class="number quiet">
          {after < 0 ? "−" : "+"}
          {count(Math.abs(after))} ms
        </span>
      </div>
    );
  };
  return (
    <>
      <div class="panel strip">
        <Facts
          of={{
            Outcome: outcome ? <Ending of={outcome} /> : "None yet in this history",
            Admitted: `${moment(first.time_ms)} UTC`,
            "First to last": `${count(end - start)} ms`,
            Work: `${plural(deliveries.length, "delivery", "deliveries")} on ${plural(kernels.length, "kernel")}`,
          }}
        />
      </div>
      <div class="columns wide-first">
        <div class="stack">
          <Panel
            title="Deliveries"
            aside="A bar runs from a message’s batch to its delivery’s. ↑ ↓ step"
          >
            <Stepper label="Deliveries" deliveries={deliveries} chosen={chosen} choose={choose}>
              {row}
            </Stepper>
            {trace.truncated && (
              <p class="empty">
                There are more. <code>crank trace --limit</code> shows them all.
              </p>
            )}
          </Panel>
          {pending[0] && (
            <Panel title="Still on their way when the history ends">
              <Table columns={["From", "To kernel", "Message"]} rows={pending}>
                {(it) => [<code>{it.cause}</code>, it.kernel, <Said of={it} />]}
              </Table>
            </Panel>
          )}
        </div>
        <Panel
          title={`Delivery ${chosen.id}`}
          aside={
            handler && <a href={to.actor(handler.actor, chosen.id)}>Step through this actor →</a>
          }
        >
          <Crank of={chosen} key={chosen.id} />
        </Panel>
      </div>
    </>
  );
}

/**
 * What to draw to the left of each delivery: for each level a line that passes, a fork, the last fork, or
 * nothing. Only a fork makes a level, or a long task would drift off the page.
 */
function limbsOf(deliveries: Delivery[]): Map<string, string[]> {
  const children = Map.groupBy(deliveries, (delivery) => delivery.cause);
  const [limbs, below] = [new Map<string, string[]>(), new Map<string | null, string[]>()];
  for (const delivery of deliveries) {
    const [stem, siblings] = [below.get(delivery.cause) ?? [], children.get(delivery.cause)!];
    const isFork = siblings.length > 1 && stem.length < LEVELS_MAX;
    const isLast = siblings.at(-1) === delivery;
    limbs.set(delivery.id, isFork ? [...stem, isLast ? "last" : "fork"] : stem);
    below.set(delivery.id, isFork ? [...stem, isLast ? "" : "passes"] : stem);
  }
  return limbs;
}
