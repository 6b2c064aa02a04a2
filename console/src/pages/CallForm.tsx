// Calling an actor's public methods, and reading its views.

import { useState } from "preact/hooks";
import type { Apps, Json, Method } from "../api/answers";
import { call, forgetKey, unsureCalls, unsureKey } from "../api/call";
import { freshKey, get, path, Problem } from "../api/client";
import { useGet } from "../api/query";
import { fieldsOf } from "../parts/Order";
import { Empty, Loaded, Needs, Panel, Trouble } from "../parts/Panel";
import { Value } from "../parts/Value";
import { to } from "../places";
import { useMay } from "../session";
import { count, plain } from "../words";
import type { Address } from "./Actor";
import { formOf, type Input, jsonOf } from "./form";

type Props = Address & { done: () => void };
type Answer = { result: Json; result_cbor?: string; request?: string; batch: number };
/** A repeat has the key of an earlier call whose outcome was unknown. */
type Sent = { json: string; key?: string; isRepeat?: boolean };

export function CallForm(props: Props) {
  const [apps, mayCall] = [useGet<Apps>("/v1/apps"), useMay("call")];
  const [name, setName] = useState("");
  const show = ({ apps }: Apps) => {
    const type = apps.flatMap((app) => app.manifest.types).find((it) => it.name === props.type);
    const methods = (type?.methods ?? []).filter(
      (it) => it.access === "Public" && (mayCall || it.kind === "View"),
    );
    // The one that is chosen at first should change nothing.
    const method =
      methods.find((it) => it.name === name) ??
      methods.find((it) => it.kind === "View") ??
      methods[0];
    if (!method) return <Empty>{type ? "It has nothing to call." : "No app has this type."}</Empty>;
    return (
      <div class="padded form">
        <label>
          <span>Method</span>
          <select value={method.name} onChange={(event) => setName(event.currentTarget.value)}>
            {methods.map((it) => (
              <option value={it.name}>
                {plain(it.name) + (it.kind === "View" ? " (view)" : "")}
              </option>
            ))}
          </select>
        </label>
        <Arguments {...props} method={method} key={method.name} />
      </div>
    );
  };
  return (
    <Panel title="Call">
      <Needs need="read">
        <Loaded query={apps}>{show}</Loaded>
      </Needs>
    </Panel>
  );
}

function Arguments({ type, id, method, done }: Props & { method: Method }) {
  const form = formOf(method.argument_schema);
  const [state, setState] = useState<"sending" | Answer | Problem | null>(null);
  const [givenKey, giveKey] = useState("");
  const [sent, setSent] = useState<Sent | null>(null);
  const [, redraw] = useState({});
  const actor = path`/v1/actors/${type}/${id}/`;
  const target = actor + path`${method.name}`;
  const isView = method.kind === "View";
  const ended = state === "sending" ? null : state;
  // A second click, or a held Enter key, may come after the answer. It must not be a second call.
  const hasRun = !isView && ended !== null && isOutcome(ended);
  const beginAnew = () => {
    setState(null);
    setSent(null);
  };
  const submit = async (event: Event) => {
    event.preventDefault();
    setState("sending");
    setSent(null);
    try {
      const json = jsonOf(form, fieldsOf(event))!;
      if (isView) {
        setSent({ json });
        return setState(await get<Answer>(target + path`?args=${json}`));
      }
      const earlier = unsureKey(target, json);
      const key = givenKey.trim() || earlier || freshKey();
      setSent({ json, key, isRepeat: key === earlier });
      setState(await call<Answer>(target, json, key));
      done();
    } catch (problem) {
      setState(problem as Problem);
    }
  };
  return (
    <form class="form" onSubmit={submit} onInput={() => hasRun && beginAnew()}>
      {method.docs && <p class="quiet docs">{method.docs}</p>}
      {unsureCalls(target)
        .filter(({ key }) => key !== sent?.key)
        .map(({ body, key }) => (
          <div class="trouble" key={key}>
            <p>
              This tab has not heard the outcome of a call with <code>{plain(body)}</code>. The same
              values repeat that call, and make no new one.{" "}
              <a href={to.key(type, id, key)}>Look it up</a>
            </p>
            <button type="button" onClick={() => (forgetKey(actor, key), redraw({}))}>
              Forget it
            </button>
          </div>
        ))}
      {(form.members ?? [form]).map((input) => (
        <Entry of={input} />
      ))}
      {!isView && (
        <label>
          <span>Idempotency key</span>
          <input
            value={givenKey}
            onInput={(event) => giveKey(event.currentTarget.value)}
            placeholder="optional"
            pattern="[ -~]*"
            title="Letters, digits, spaces and punctuation of ASCII"
            autocomplete="off"
            spellcheck={false}
          />
        </label>
      )}
      <div class="buttons">
        <button class="primary" disabled={state === "sending" || hasRun}>
          {isView ? "Read" : "Call"} {plain(method.name)}
        </button>
        {hasRun && (
          <button type="button" onClick={() => (giveKey(""), beginAnew())}>
            New call
          </button>
        )}
        {ended?.request && <a href={to.request(ended.request)}>Trace this request →</a>}
      </div>
      {hasRun && sent?.isRepeat && (
        <p class="trouble" role="status">
          No new call was made. This is the answer to the earlier one with the same values, which is
          applied once. For another, press “New call”.
        </p>
      )}
      {ended instanceof Problem && (
        <>
          <Trouble problem={ended} />
          <p class="quiet">{meaningOf(ended)}</p>
        </>
      )}
      {ended && !(ended instanceof Problem) && (
        <output>
          {sent?.isRepeat && <span class="quiet">The earlier call: </span>}
          {ended.result_cbor ? <code>cbor {ended.result_cbor}</code> : <Value of={ended.result} />}
          <span class="quiet">as of batch {count(ended.batch)}</span>
        </output>
      )}
      {sent && (
        <p class="quiet sent">
          {state === "sending" ? "Sending" : "Sent"} <code>{plain(sent.json)}</code>
          {sent.key && (
            <>
              {" "}
              with the key <a href={to.key(type, id, sent.key)}>{plain(sent.key)}</a>
            </>
          )}
        </p>
      )}
    </form>
  );
}

/** Whether the call is known to have run, so that there is no reason to send it again. */
const isOutcome = (ended: Answer | Problem) =>
  !(ended instanceof Problem) || !["refused", "unknown"].includes(ended.outcome);

function meaningOf({ outcome, code, compensated }: Problem) {
  if (compensated)
    return "Failed: it ran, and its own undos took its effects back. No node can check that they took all.";
  if (code === "running") return "Running: send it again from here unchanged, to wait for its end.";
  if (outcome !== "unknown" || code !== "key_expired") return MEANINGS[outcome];
  return "Unknown: an earlier attempt may have been saved, too long ago to tell. Sent again, it is a new call.";
}

const MEANINGS: Record<string, string> = {
  refused: "Refused: it had no effect.",
  failed: "Failed: it ran, and left no effect but what its code chose to keep.",
  revoked: "Revoked: it was confirmed once, and a forced recovery took it back.",
  stalled: "Stalled: it failed midway, and waits for an operator under Incidents.",
  unknown: "Unknown: it may have been saved. Sent again from here unchanged, it is applied once.",
};

const PATTERNS: Record<string, string> = {
  integer: String.raw`-?(0|[1-9]\d*)`,
  number: String.raw`-?(0|[1-9]\d*)(\.\d+)?([eE][+\-]?\d+)?`,
};

function Entry({ of }: { of: Input }) {
  if (of.kind === "nothing") return null;
  if (of.members) {
    return (
      <fieldset class="form">
        <legend>{plain(of.name)}</legend>
        {of.members.map((member) => (
          <Entry of={member} />
        ))}
      </fieldset>
    );
  }
  const hint = of.kind === "json" ? `JSON ${of.example ?? ""}` : of.kind;
  return (
    <label>
      <span class="name">{plain(of.name)}</span>
      {of.choices ? (
        <select name={of.id}>
          {!of.isRequired && <option value="" />}
          {of.choices.map((choice) => (
            <option value={choice}>{plain(choice)}</option>
          ))}
        </select>
      ) : (
        <input
          name={of.id}
          placeholder={hint + (of.isRequired ? "" : ", optional")}
          pattern={PATTERNS[of.kind]}
          required={of.isRequired && of.kind in PATTERNS}
          autocomplete="off"
          spellcheck={false}
        />
      )}
      {of.docs && <small>{String(of.docs)}</small>}
    </label>
  );
}
