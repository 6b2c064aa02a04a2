// A node: what its own clients see, and the replicas that it holds.

import { type Cluster, hostedOn } from "../cluster/health";
import { useWatched } from "../cluster/watch";
import { Empty, Facts, Heading, Loaded, Needs, Panel } from "../parts/Panel";
import { to } from "../places";
import { count, plain, sentence, wait } from "../words";
import { Replicas } from "./Replicas";

export function NodePage({ id }: { id: number }) {
  return (
    <Needs need="watch">
      <Heading kind="Node" name={id} />
      <Loaded query={useWatched()}>{({ cluster }) => <Held cluster={cluster} id={id} />}</Loaded>
    </Needs>
  );
}

function Held({ cluster, id }: { cluster: Cluster; id: number }) {
  const node = cluster.nodes.find((it) => it.id === id);
  if (!node) return <Empty>The cluster has no node {id}.</Empty>;
  return (
    <>
      <div class="panel strip">
        <Facts
          of={{
            State: (
              <span class={node.up ? "good" : "warn"}>{node.up ? "Up" : "Does not answer"}</span>
            ),
            Standing: sentence(node.standing),
            Site: plain(node.site) || null,
            Zone: plain(node.zone) || "None",
            Address: <code>{plain(node.url)}</code>,
            "Calls a second": node.rates && count(node.rates.calls),
            "p99 wait": node.rates && wait(node.rates.p99_ms),
          }}
        />
      </div>
      <Panel title="Replicas">
        <Replicas
          rows={hostedOn(cluster, id)}
          first="Kernel"
          name={({ kernel }) => <a href={to.kernel(kernel.id)}>{sentence(kernel.name)}</a>}
        />
      </Panel>
    </>
  );
}
