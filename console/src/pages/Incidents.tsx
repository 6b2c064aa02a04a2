// Stalled tasks and dead letters, with their remedies. docs/operations/incidents.md says when to use which.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Incident, Invocation } from "../api/answers";
import { post } from "../api/client";
import { INCIDENTS_MAX, useIncidents } from "../cluster/watch";
import { Field, Note, Order } from "../parts/Order";
import { Empty, Facts, Loaded, Needs, Panel } from "../parts/Panel";
import { Actor, Invoked, Line } from "../parts/Value";
import { splitActor, to } from "../places";
import { count, moment, named, plain, sentence } from "../words";
import { checked } from "./form";

const SHOWN = 25;
const UNKNOWN = "None can be shown.";
const CLOSED = "It is closed for good. No other change is made.";
const REPEAT = {
  code: "may_repeat",
  name: "accept_repeat",
  label: "I have checked what stands, and accept that this may repeat it",
};

export function IncidentsPage() {
  const incidents = useIncidents();
  return (
    <Needs need="watch">
      <div class="heading">
        <h1>Incidents</h1>
        <button onClick={incidents.again}>Look again</button>
      </div>
      <Loaded query={incidents} doing="Asking every kernel">
        {({ stalled, letters, silent, isCut }) => (
          <>
            {silent.length > 0 && (
              <p class="trouble">
                {sentence(named("kernel", silent))} did not answer, so there may be more.
              </p>
            )}
            {isCut && (
              <p class="trouble">
                Only each kernel’s oldest {INCIDENTS_MAX} are here. Others appear as these are
                closed.
              </p>
            )}
            <Panel
              title="Stalled tasks"
              aside="They failed midway: the books may not balance until you act"
            >
              <List
                incidents={stalled}
                isStalled
                empty={silent.length > 0 ? UNKNOWN : "No task has stalled."}
              />
            </Panel>
            <Panel
              title="Dead letters"
              aside="Messages and timers that failed with no caller to tell. They left no effect"
            >
              <List
                incidents={letters}
                empty={silent.length > 0 ? UNKNOWN : "There are no dead letters."}
              />
            </Panel>
          </>
        )}
      </Loaded>
    </Needs>
  );
}

const nameOf = ({ delivery, number }: Incident) => `${delivery.kernel}:${number}`;

function List(props: { incidents: Incident[]; isStalled?: boolean; empty: string }) {
  const [shown, setShown] = useState(SHOWN);
  const more = props.incidents.length - shown;
  return (
    <>
      {props.incidents.length === 0 && <Empty>{props.empty}</Empty>}
      {props.incidents.slice(0, shown).map((incident) => (
        <Entry key={nameOf(incident)} of={incident} isStalled={props.isStalled} />
      ))}
      {more > 0 && (
        <Empty>
          {count(more)} more. <button onClick={() => setShown(shown + SHOWN)}>Show more</button>
        </Empty>
      )}
    </>
  );
}

function Entry({ of, isStalled }: { of: Incident; isStalled?: boolean }) {
  const { again } = useIncidents();
  const { kernel, batch, position } = of.delivery;
  const ofHolds = (fate: string) => (of.holds.length > 0 ? ` Its open holds are ${fate}.` : "");
  const released = ofHolds("released, so their amounts can be spent again");
  const remedy = (
    verb: string,
    json: (fields: Record<string, string>) => string,
    words: string,
    fields?: ComponentChildren,
    need: "operate" | "administer" = "operate",
  ) => (
    <Order
      need={need}
      verb={verb}
      title={`${verb}: incident ${nameOf(of)}`}
      done={again}
      consent={REPEAT}
      send={async (fields, key) =>
        post(
          `/v1/kernels/${kernel}/incidents/${of.number}/resolve`,
          `{"remedy":${json(fields)},"key":"${key}","note":${JSON.stringify(fields.note)},` +
            `"accept_repeat":${REPEAT.name in fields}}`,
        )
      }
    >
      <p>{words}</p>
      {fields}
      <Note />
    </Order>
  );
  const owed = ({ actor, method, args }: Record<string, string>) => {
    const [type, id, name] = [...splitActor(actor), method].map((it) => JSON.stringify(it));
    const json = checked(args || "null", "the argument");
    return `{"call":{"type":${type},"id":${id},"method":${name},"args":${json}}}`;
  };
  const [retry, discard] = [() => '"retry"', () => '"discard"'];
  const succeed = ({ result }: Record<string, string>) =>
    `{"succeed":${checked(result, "the result")}}`;
  const fail = ({ reason }: Record<string, string>) => JSON.stringify({ fail: reason });
  const unsent =
    "The call is not sent, and its task goes on, having heard that it may have been carried out.";
  const remedies = {
    all: () => [
      remedy(
        "Retry",
        retry,
        "All calls that this kernel withholds are sent, and it withholds no more.",
      ),
      remedy("Discard", discard, "The calls stay withheld, and this notice returns with the next."),
    ],
    call: () => [
      remedy("Retry", retry, "The call is sent. Make sure first that the server has not had it."),
      remedy(
        "Succeed",
        succeed,
        "The call is not sent, and its task goes on with this as the server’s response.",
        <Field
          name="result"
          label="Response"
          hint='{"status": 200, "headers": [], "body": "text"}'
          required
        />,
      ),
      remedy("Fail", fail, unsent, <Field name="reason" label="Reason" required />),
      remedy("Discard", discard, unsent),
    ],
    letter: () => [
      of.invocation &&
        of.sender &&
        !of.repairs.some((it) => it.ended?.outcome === "stalled") &&
        remedy("Retry", retry, "It is delivered again, after whatever its sender has sent since."),
      of.holds.length === 0 && remedy("Discard", discard, CLOSED),
    ],
    stalled: () => [
      of.failed_undos[0] &&
        remedy("Retry undos", retry, "The undo calls that failed are made again."),
      remedy(
        "Make a call",
        owed,
        "A call that the task still owes is made in its actor’s name, with its rights.",
        [
          <Field name="actor" label="Actor" hint="type/id" required />,
          <Field name="method" label="Method" required />,
          <Field name="args" label="Argument" hint="JSON" />,
        ],
        "administer",
      ),
      remedy(
        "Succeed",
        succeed,
        "It is closed, and its client is given this result. Balance the books first." +
          ofHolds("committed"),
        <Field name="result" label="Result" hint="JSON" required />,
      ),
      remedy(
        "Fail",
        fail,
        "It is closed, and its client is told that it left no effect. Make that true first." +
          released,
        <Field name="reason" label="Reason" required />,
      ),
      of.holds.length === 0 && remedy("Discard", discard, CLOSED),
    ],
  }[of.withheld ?? (isStalled ? "stalled" : "letter")];
  return (
    <article class="incident" aria-label={`Incident ${nameOf(of)}`}>
      <div class="top">
        <span class={`badge ${isStalled ? "bad" : "warn"}`}>
          {of.withheld ? "withheld" : of.code}
        </span>
        <b class="name">{nameOf(of)}</b>
        <span class="quiet">{moment(of.time_ms)} UTC</span>
        <a href={to.request(of.request ?? `${kernel}.${batch}.${position}`)}>Trace →</a>
        <div class="buttons">{remedies()}</div>
      </div>
      <Facts
        of={{
          What: of.invocation && <Invoked of={of.invocation} />,
          Why: plain(of.detail),
          From: of.sender && <Actor name={of.sender} />,
          "Failed undos": listCalls(of.failed_undos),
          "Unsent undos": listCalls(of.unsent_undos),
          "Open holds":
            of.holds.length === 0
              ? undefined
              : of.holds.map((changes) => (
                  <div>
                    <Line of={changes} />
                  </div>
                )),
          Repairs:
            of.repairs[0] &&
            of.repairs.map(({ invocation, principal, ended }) => (
              <div>
                <Invoked of={invocation} /> {principal && `by ${plain(principal)} `}
                <span class={`badge ${ended?.outcome === "returned" ? "good" : "warn"}`}>
                  {ended?.outcome ?? "running"}
                </span>{" "}
                {plain(ended?.detail ?? "")}
              </div>
            )),
        }}
      />
    </article>
  );
}

function listCalls(calls: Invocation[]) {
  return (
    calls[0] &&
    calls.map((call) => (
      <div>
        <Invoked of={call} />
      </div>
    ))
  );
}
