// What must not be missed, above every page and in the tab's title.

import { useEffect } from "preact/hooks";
import { thisPageOn } from "../api/call";
import { post } from "../api/client";
import { haltedIn } from "../cluster/health";
import { useWatched } from "../cluster/watch";
import { to } from "../places";
import { clock, count, named, plain, sentence } from "../words";
import { Order } from "./Order";

const SHOWN_MAX = 3;

export function Alarms() {
  const { data, problem } = useWatched();
  const cluster = data?.cluster;
  const halted = cluster ? haltedIn(cluster) : [];
  const lost = cluster?.groups.filter((kernel) => kernel.condition === "lost") ?? [];
  const stuck = cluster?.groups.filter((kernel) => kernel.condition === "stuck") ?? [];
  // Halts and lost majorities have no details, since they are told kernel by kernel.
  const grave = cluster?.concerns.filter((it) => it.grave && it.details[0]) ?? [];
  const words = [
    problem && "NO CONTACT",
    halted[0] && "HALTED",
    lost[0] && "NO MAJORITY",
    stuck[0] && "STUCK",
    ...grave.map((it) => it.title.toUpperCase()),
  ];
  const title = [...words.filter(Boolean), "Crankworks"].join(" · ");
  useEffect(() => void (document.title = title), [title]);
  if (!cluster) return null;

  const others = cluster.nodes.filter(
    (node) => node.up && node.id !== cluster.node && /^https?:\/\//.test(node.url),
  );
  const labels = lost.map((kernel) => kernel.label);
  return (
    <>
      {problem && (
        <div class="alarm contact" role="alert">
          <strong>No contact</strong>
          <p>
            Nothing from node {cluster.node} since {clock(cluster.time_ms)} UTC (
            {plain(problem.message)}). All below is as it was then.
          </p>
          {others.slice(0, SHOWN_MAX).map((node) => (
            <a
              href={thisPageOn(node.url)}
              onClick={({ currentTarget }) => {
                // A call may have been sent since this was drawn.
                currentTarget.href = thisPageOn(node.url);
              }}
            >
              Use node {node.id}
            </a>
          ))}
        </div>
      )}
      {grave.map(({ title, details }) => (
        <div class="alarm" role="alert" key={title}>
          <strong>{title}</strong>
          <p>{sentence(plain(details[0]))}</p>
        </div>
      ))}
      {stuck[0] && (
        <div class="alarm" role="alert">
          <strong>Stuck</strong>
          <p>
            <b>
              {sentence(
                stuck[1]
                  ? named(
                      "kernel",
                      stuck.map((it) => it.label),
                    )
                  : stuck[0].name,
              )}
            </b>{" "}
            released nothing for ten seconds.
          </p>
          <a href={to.kernel(stuck[0].id)}>Inspect</a>
        </div>
      )}
      {halted.slice(0, SHOWN_MAX).map(({ kernel, replica }, place) => (
        <div class="alarm" role="alert" key={`${kernel.id} ${replica.node}`}>
          <strong>Halted</strong>
          <p>
            <b>
              {sentence(kernel.name)} on node {replica.node}
            </b>{" "}
            {replica.diverged_at != null
              ? `diverged from the majority at batch ${count(replica.diverged_at)}.`
              : `has stopped: ${plain(replica.reason ?? "no reason is given")}.`}{" "}
            It is not served.
            {place === SHOWN_MAX - 1 && halted[SHOWN_MAX] && (
              <b> {halted.length - SHOWN_MAX} more have halted.</b>
            )}
          </p>
          <a href={to.kernel(kernel.id)}>Inspect</a>
        </div>
      ))}
      {lost[0] && (
        <div class="alarm" role="alert">
          <strong>No majority</strong>
          <p>
            <b>{sentence(lost[1] ? named("kernel", labels) : lost[0].name)}</b>{" "}
            {lost[0].isControl
              ? "cannot change the cluster map. Settlements go on."
              : "cannot take new input. Messages that are bound there wait."}
          </p>
          <a href={to.kernel(lost[0].id)}>Inspect</a>
        </div>
      )}
    </>
  );
}

export function Repair({ kernel, node }: { kernel: number; node: number }) {
  return (
    <Order
      need="operate"
      verb="Repair"
      title={`Repair kernel ${kernel} on node ${node}`}
      send={() => post(`/v1/nodes/${node}/kernels/${kernel}/repair`, "")}
    >
      <p>
        The replica is rebuilt from its peers. If it was outvoted, <code>crank divergence</code>{" "}
        shows the first crank that differed: find out why before you trust this machine again.
      </p>
    </Order>
  );
}
