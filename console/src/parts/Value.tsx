// Actors' names and data. Anyone may have written them, so they only ever become text nodes.

import type { Invocation, Json } from "../api/answers";
import { to } from "../places";
import { key, plain, plural, spell } from "../words";

const LINE_MAX = 72;
const TEXT_MAX = 2000;
const MEMBERS_MAX = 200;

/** On one line if it is short, and otherwise as a tree. */
export function Value({ of, open = true }: { of: Json | undefined; open?: boolean }) {
  const text = spell(of);
  if (of == null || typeof of !== "object" || text.length <= LINE_MAX) return <Line of={of} />;
  const members = Object.entries(of);
  return (
    <details class="tree" open={open}>
      <summary>
        <code>{text.slice(0, LINE_MAX)}…</code>
        <small>{plural(members.length, Array.isArray(of) ? "item" : "field")}</small>
      </summary>
      {members.slice(0, MEMBERS_MAX).map(([name, member]) => (
        <div class="member">
          <code class="quiet">{key(name)}</code>
          <Value of={member} open={false} />
        </div>
      ))}
      {members.length > MEMBERS_MAX && <p class="quiet">and {members.length - MEMBERS_MAX} more</p>}
    </details>
  );
}

export function Line({ of }: { of: Json | undefined }) {
  const text = spell(of);
  const more = text.length - TEXT_MAX;
  return (
    <code>
      {text.slice(0, TEXT_MAX)}
      {more > 0 && <span class="quiet"> and {more} more characters</span>}
    </code>
  );
}

/** An actor or a vat. A pooled vat has no page. */
export function Actor({ name, at }: { name: string; at?: string }) {
  const text = <bdi class="name">{plain(name)}</bdi>;
  // A name such as `contract/ada:*` is that of a vat of many actors.
  return /^[^/\s]+\/./.test(name) && !name.endsWith(":*") ? (
    <a href={to.actor(name, at)}>{text}</a>
  ) : (
    text
  );
}

export function Invoked({ of }: { of: Invocation }) {
  return (
    <>
      <Actor name={`${of.type}/${of.id}`} /> <b class="name">{plain(of.method)}</b>{" "}
      {of.args != null && <Value of={of.args} open={false} />}
    </>
  );
}

export const Hash = ({ of }: { of?: string | null }) => (
  <code title={of ?? undefined}>{of?.slice(0, 16) ?? "–"}</code>
);
