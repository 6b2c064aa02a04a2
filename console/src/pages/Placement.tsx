// Kernels by nodes. A few nodes make a table. With hundreds, nearly all of its cells would be empty, so
// each kernel becomes a card of its replicas and each node a square.
//
// What is well is grey and blue, so that any other colour means something. No mark relies on colour alone.

import type { Node } from "../api/answers";
import { type Cluster, CONDITIONS, haltedIn, MARKS, WORDS } from "../cluster/health";
import type { JudgedKernel, JudgedReplica } from "../cluster/health";
import { Panel } from "../parts/Panel";
import { to } from "../places";
import { count, plain, sentence, wait } from "../words";

export const fitsMatrix = ({ nodes, kernels }: Cluster) =>
  nodes.length <= 9 && kernels.length <= 16;

export const Legend = () => (
  <span class="legend">
    {Object.entries(MARKS).map(([mark, words]) => (
      <span>
        <i class={`mark ${mark}`} /> {words}
      </span>
    ))}
  </span>
);

export const Marked = ({ of }: { of: JudgedReplica }) => (
  <span class={`mark pill ${of.mark}`}>{WORDS[of.mark]}</span>
);

export const Condition = ({ of }: { of: JudgedKernel }) => (
  <span class={`condition ${of.condition}`}>{CONDITIONS[of.condition]}</span>
);

const paceOf = ({ pace }: JudgedKernel) => (pace === null ? "–" : pace ? count(pace) : "idle");

const describe = ({ node, mark, lag }: JudgedReplica) =>
  `node ${node} ${WORDS[mark]}${lag ? `, ${count(lag)} batches behind` : ""}`;

export function Matrix({ cluster }: { cluster: Cluster }) {
  const cell = (kernel: JudgedKernel, node: Node) => {
    const replica = kernel.replicas.find((it) => it.node === node.id);
    return (
      replica && (
        <span class={`mark cell ${replica.mark}`} title={describe(replica)}>
          {replica.mark === "follows" && kernel.standbys.includes(node.id)
            ? "stands by"
            : WORDS[replica.mark]}{" "}
          {!!replica.lag && <small>−{count(replica.lag)}</small>}
        </span>
      )
    );
  };
  return (
    <div class="scrolls">
      <table class="matrix">
        <thead>
          <tr>
            <th>Kernel</th>
            <th>State</th>
            {cluster.nodes.map((node) => (
              <th scope="col" class="node">
                <a href={to.node(node.id)}>Node {node.id}</a>
                {node.site && <small>site {plain(node.site)}</small>}
                <small class={node.up ? "" : "warn"}>{nodeWords(node)}</small>
              </th>
            ))}
            <th class="number">Batch</th>
            <th class="number">Batches/s</th>
          </tr>
        </thead>
        <tbody>
          {cluster.groups.map((kernel) => (
            <tr key={kernel.id} data-kernel={kernel.label}>
              <th scope="row">
                <a href={to.kernel(kernel.id)}>
                  {kernel.isControl ? "Control" : sentence(kernel.name)}
                </a>
              </th>
              <td>
                <Condition of={kernel} />
              </td>
              {cluster.nodes.map((node) => (
                <td data-node={node.id}>{cell(kernel, node)}</td>
              ))}
              <td class="number">{kernel.batch === null ? "–" : count(kernel.batch)}</td>
              <td class="number">{paceOf(kernel)}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function Cards({ cluster }: { cluster: Cluster }) {
  return (
    <div class="cards">
      {cluster.groups.map((kernel) => (
        <a
          key={kernel.id}
          class={`card is-${kernel.condition}`}
          href={to.kernel(kernel.id)}
          data-kernel={kernel.label}
          aria-label={`${kernel.name}: ${CONDITIONS[kernel.condition]}; ${kernel.replicas.map(describe).join("; ")}`}
        >
          <span class="top">
            <b>{kernel.label}</b>
            <small title="Batches a second">
              {["well", "weak"].includes(kernel.condition)
                ? paceOf(kernel) + (kernel.pace ? "/s" : "")
                : CONDITIONS[kernel.condition]}
            </small>
          </span>
          <span class="replicas">
            {kernel.replicas.map((replica) => (
              <span class={`mark ${replica.mark}`} title={describe(replica)}>
                {replica.node}
              </span>
            ))}
          </span>
        </a>
      ))}
    </div>
  );
}

export function NodeGrid({ cluster }: { cluster: Cluster }) {
  const halted = new Set(haltedIn(cluster).map((it) => it.replica.node));
  const leaders = new Set(cluster.groups.map((kernel) => kernel.leader));
  const markOf = ({ id, up, standing }: Node) => {
    if (!up) return "down";
    if (halted.has(id)) return "halted";
    if (standing !== "active") return "catching";
    return leaders.has(id) ? "leads" : "follows";
  };
  const zoneOf = ({ site, zone }: Node) => [site, zone].filter(Boolean).join(" · ");
  const zones = [...new Set(cluster.nodes.map(zoneOf))].sort();
  const p99 = (node: Node) => node.rates?.p99_ms ?? 0;
  const slowest = cluster.nodes.reduce((a, b) => (p99(b) > p99(a) ? b : a));
  const aside = p99(slowest) > 0 && (
    <span>
      slowest door: <a href={to.node(slowest.id)}>node {slowest.id}</a>, p99 {wait(p99(slowest))}
    </span>
  );
  return (
    <Panel title="Nodes" aside={aside}>
      {zones.map((zone) => {
        const nodes = cluster.nodes.filter((node) => zoneOf(node) === zone);
        return (
          <div class="zone">
            <h3>
              {plain(zone) || "No zone"}
              <span class="quiet">
                {nodes.filter((node) => node.up).length} of {nodes.length}
              </span>
            </h3>
            <div class="squares">
              {nodes.map((node) => {
                const mark = markOf(node);
                const isWell = mark === "leads" || mark === "follows";
                const words = `Node ${node.id}: ${mark === "halted" ? "a replica has halted" : nodeWords(node)}`;
                // The tab key visits only those that need a look. The search box finds any.
                return (
                  <a
                    class={`mark ${mark}`}
                    href={to.node(node.id)}
                    title={words}
                    aria-label={words}
                    tabIndex={isWell ? -1 : 0}
                  />
                );
              })}
            </div>
          </div>
        );
      })}
    </Panel>
  );
}

function nodeWords({ up, standing, rates }: Node): string {
  if (!up) return "down";
  if (standing !== "active") return standing;
  return rates?.calls ? `${count(rates.calls)}/s · p99 ${wait(rates.p99_ms)}` : "no calls";
}
