// One crank: what came, what it changed and what it sent. And a list in which to step from one to the next.

import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import type { Delivery, Message, Outcome } from "../api/answers";
import { to } from "../places";
import { count, moment, plain } from "../words";
import { changesOf, difference } from "./changes";
import { Facts, Table } from "./Panel";
import { Actor, Line, Value } from "./Value";

const HUES = 6;

/** Kernels get colours in the order that they appear, so that those of one trace differ. */
export const hueOf = (kernel: number, kernels: number[]) => `hue${kernels.indexOf(kernel) % HUES}`;

/** A transaction's delivery on another kernel than its root's has no handler of its own, but runs calls. */
export const handlerOf = (delivery: Delivery) => delivery.handler ?? delivery.calls?.[0];

export function Headline({ of }: { of: Delivery }) {
  const resumed = {
    start: "",
    reply: "on reply",
    fetch: "on reply",
    wake: "on waking",
    cancel: "on a cancel",
    transaction: "in a transaction",
  }[of.message.kind];
  const handler = handlerOf(of);
  const nobody = "step" in of.message ? "the kernel" : "nobody";
  return (
    <span class="headline">
      <bdi class="name">{handler ? plain(handler.actor) : nobody}</bdi>{" "}
      <b class="name">{plain(handler?.method ?? "")}</b> <span class="quiet">{resumed}</span>
      {of.failure && <span class="badge bad">rolled back</span>}
    </span>
  );
}

export function Ending({ of }: { of: Outcome }) {
  if (of.status === "returned") return <Value of={of.result} open={false} />;
  return (
    <>
      <span class="badge bad">{of.status}</span> {plain(of.failure.message)}
    </>
  );
}

export function Said({ of }: { of: Message }) {
  if (of.kind === "wake") return <>a wake-up</>;
  if ("step" in of)
    return (
      <>
        a {of.kind}: {plain(of.step)}
      </>
    );
  if (of.kind === "fetch")
    return (
      <>
        an answer from outside to <Line of={of.request} />
      </>
    );
  if (of.kind === "reply") {
    return (
      <>
        reply <Ending of={of} />
      </>
    );
  }
  return (
    <>
      <Actor name={of.actor} /> <b class="name">{plain(of.method)}</b>{" "}
      {of.argument !== null && <Value of={of.argument} open={false} />}
    </>
  );
}

export function Crank({ of }: { of: Delivery }) {
  const each = <T,>(items: T[], show: (item: T) => ComponentChildren) =>
    items.length > 0 && items.map((item) => <div>{show(item)}</div>);
  const handler = handlerOf(of);
  const absent = <span class="quiet">none</span>;
  return (
    <div class="crank">
      <Facts
        of={{
          Actor: handler && <Actor name={handler.actor} at={of.id} />,
          Where: (
            <>
              <a href={to.kernel(of.kernel)}>kernel {of.kernel}</a>, batch {count(of.batch)},{" "}
              {count(of.fuel)} fuel
            </>
          ),
          When: `${moment(of.time_ms)} UTC`,
          From: of.caller && <Actor name={of.caller} />,
          Got: <Said of={of.message} />,
          "Earlier attempts": of.attempt,
          Called: each(of.calls ?? [], (call) => (
            <>
              {"› ".repeat(Math.max(0, call.depth - 1))}
              <Said of={{ ...call, kind: "start" }} />{" "}
              {call.outcome && (
                <>
                  → <Ending of={call.outcome} />
                </>
              )}
            </>
          )),
          "Rolled back": of.failure && plain(`${of.failure.kind}: ${of.failure.message}`),
          Sent: each(of.sends, (sent) => <Said of={sent} />),
          Set: each(of.alarms, (alarm) => [<Said of={alarm} />, ` for ${moment(alarm.due_ms)}`]),
          "Called out": each(of.fetches, (fetch) => <Value of={fetch.request} open={false} />),
          Emitted: each(of.events, (event) => [`${plain(event.topic)} `, <Line of={event.data} />]),
          Logged: each(of.logs, (line) => plain(`${line.level}: ${line.text}`)),
          Answered: of.outcome && <Ending of={of.outcome} />,
        }}
      />
      <Table
        columns={["Changed", "Before", "After"]}
        rows={changesOf(of)}
        empty="It changed no state."
      >
        {(change) => [
          <code>{change.field}</code>,
          change.before === undefined ? (
            absent
          ) : (
            <del>
              <Line of={change.before} />
            </del>
          ),
          change.after === undefined ? (
            absent
          ) : (
            <>
              <ins>
                <Line of={change.after} />
              </ins>{" "}
              <code class="quiet whole">{difference(change)}</code>
            </>
          ),
        ]}
      </Table>
    </div>
  );
}

/** One stop for the tab key. Inside it, the arrows choose. */
export function Stepper(props: {
  label: string;
  deliveries: Delivery[];
  chosen: Delivery;
  choose: (delivery: Delivery) => void;
  /** Is told of a step past either end. */
  beyond?: (by: -1 | 1) => void;
  children: (delivery: Delivery) => ComponentChildren;
}) {
  const { deliveries, chosen, choose } = props;
  const list = useRef<HTMLDivElement>(null);
  useEffect(() => {
    const box = list.current!;
    const row = box.querySelector<HTMLElement>("[aria-selected=true]")!;
    const least = row.offsetTop + row.offsetHeight - box.clientHeight;
    box.scrollTop = Math.min(row.offsetTop, Math.max(least, box.scrollTop));
  }, [chosen]);
  const step = (event: KeyboardEvent) => {
    const place = deliveries.indexOf(chosen);
    const [back, on, last] = [place - 1, place + 1, deliveries.length - 1];
    const keys = {
      ArrowUp: back,
      ArrowLeft: back,
      ArrowDown: on,
      ArrowRight: on,
      Home: 0,
      End: last,
    };
    const next = keys[event.key as keyof typeof keys];
    if (next === undefined || event.altKey) return;
    event.preventDefault();
    if (deliveries[next]) choose(deliveries[next]);
    else props.beyond?.(next < 0 ? -1 : 1);
  };
  return (
    <div
      ref={list}
      class="stepper"
      role="listbox"
      tabIndex={0}
      aria-label={props.label}
      aria-activedescendant={`delivery-${chosen.id}`}
      onKeyDown={step}
    >
      {deliveries.map((delivery) => (
        <div
          role="option"
          key={delivery.id}
          id={`delivery-${delivery.id}`}
          aria-selected={delivery === chosen}
          onClick={() => choose(delivery)}
        >
          {props.children(delivery)}
        </div>
      ))}
    </div>
  );
}
