// The frame of everything on a page, and the states in which it has nothing to show.

import type { ComponentChildren as Children } from "preact";
import type { Problem } from "../api/client";
import type { Query } from "../api/query";
import { type Need, ROLES, useMay } from "../session";
import { plain, sentence } from "../words";

export function Panel(props: { title: string; aside?: Children; children: Children }) {
  return (
    <section class="panel" aria-label={props.title}>
      <header>
        <h2>{props.title}</h2>
        {props.aside && <div class="aside">{props.aside}</div>}
      </header>
      {props.children}
    </section>
  );
}

export function Heading(props: { kind: string; name: Children; children?: Children }) {
  return (
    <div class="heading">
      <h1>
        <span class="quiet">{props.kind}</span> {props.name}
      </h1>
      {props.children}
    </div>
  );
}

export const Empty = ({ children }: { children: Children }) => <p class="empty">{children}</p>;

export function Loading({ doing = "Loading" }: { doing?: string }) {
  return (
    <div class="loading" role="status">
      <span>{doing}…</span>
      <i />
      <i />
      <i />
    </div>
  );
}

export function Trouble({ problem, again }: { problem: Problem; again?: () => void }) {
  return (
    <div class="trouble" role="status">
      <p>
        {sentence(plain(problem.message ?? ""))} <code class="quiet">{problem.code}</code>
      </p>
      {again && <button onClick={again}>Try again</button>}
    </div>
  );
}

/** A query's data once it has come. If a later try fails, the old data stays, and is marked. */
export function Loaded<T>(props: {
  query: Query<T>;
  doing?: string;
  children: (data: T) => Children;
}) {
  const { data, problem, again } = props.query;
  if (data === undefined) {
    return problem ? <Trouble problem={problem} again={again} /> : <Loading doing={props.doing} />;
  }
  return (
    <>
      {problem && <Trouble problem={problem} />}
      <div class={problem ? "loaded stale" : "loaded"}>{props.children(data)}</div>
    </>
  );
}

/** Its children, for those who may see them. */
export function Needs({ need, children }: { need: Need; children: Children }) {
  const roles = new Intl.ListFormat("en-GB", { type: "disjunction" }).format(ROLES[need]);
  return useMay(need) ? <>{children}</> : <Empty>This needs a token of role {roles}.</Empty>;
}

/** A column whose name begins with `#` holds numbers. */
export function Table<T>(props: {
  columns: string[];
  rows: T[];
  empty?: string;
  tone?: (row: T) => string;
  children: (row: T) => Children[];
}) {
  if (!props.rows.length) return <Empty>{props.empty}</Empty>;
  const kind = (place: number) => (props.columns[place].startsWith("#") ? "number" : undefined);
  return (
    <div class="scrolls">
      <table>
        <thead>
          <tr>
            {props.columns.map((name, place) => (
              <th class={kind(place)}>{name.replace(/^#/, "")}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {props.rows.map((row) => (
            <tr class={props.tone?.(row)}>
              {props.children(row).map((cell, place) => (
                <td class={kind(place)}>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

/** Named values. One that is absent is left out. */
export function Facts({ of }: { of: Record<string, Children> }) {
  const present = Object.entries(of).filter(([, value]) => value != null && value !== false);
  return (
    <dl class="facts">
      {present.map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}
