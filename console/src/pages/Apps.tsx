// The deployed apps: their versions across the kernels, and their actor types.

import type { ActorType, App, Apps, Method, Version } from "../api/answers";
import { get, path, post } from "../api/client";
import { type Query, useGet, useQuery } from "../api/query";
import { askKernels, useWatched } from "../cluster/watch";
import { Note, Order } from "../parts/Order";
import { Empty, Loaded, Needs, Panel, Table } from "../parts/Panel";
import { Hash } from "../parts/Value";
import { count, moment, named, plain, sentence } from "../words";

const PAUSE_MS = 15_000;

/** A version, and how many kernels keep it in that role. */
type Kept = Version & { kernels: number };
type Versions = { kept: Kept[]; silent: number[] };

export function AppsPage() {
  const [apps, cluster] = [useGet<Apps>("/v1/apps", PAUSE_MS), useWatched().data?.cluster];
  const gather = async (signal: AbortSignal) => {
    const { answers, silent } = await askKernels(cluster!, (kernel) =>
      get<{ versions: Version[] }>(`/v1/kernels/${kernel}/versions`, signal),
    );
    return { kept: together(answers.flatMap((it) => it.versions)), silent };
  };
  const versions = useQuery(cluster ? "versions" : null, gather, { pauseMs: PAUSE_MS });
  const again = () => [apps, versions].forEach((query) => query.again());
  return (
    <>
      <div class="heading">
        <h1>Apps</h1>
      </div>
      <Loaded query={apps}>
        {({ apps, kernels }) =>
          apps[0] ? (
            apps.map((app) => <One app={app} kernels={kernels} versions={{ ...versions, again }} />)
          ) : (
            <Empty>
              No app is deployed. <code>crank deploy FILE.wasm</code> installs one.
            </Empty>
          )
        }
      </Loaded>
    </>
  );
}

function together(versions: Version[]): Kept[] {
  const all = new Map<string, Kept>();
  for (const version of versions) {
    const name = `${version.module} ${version.role}`;
    const { kernels = 0, tasks = 0 } = all.get(name) ?? {};
    all.set(name, { ...version, kernels: kernels + 1, tasks: tasks + version.tasks });
  }
  return [...all.values()].sort((a, b) => b.release - a.release);
}

function One({ app, kernels, versions }: { app: App; kernels: number; versions: Query<Versions> }) {
  const { name, version, types } = app.manifest;
  const rollBack = ({ module, version }: Kept) => (
    <Order
      need="administer"
      verb="Roll back"
      title={`Roll ${plain(name)} back to ${plain(version)}`}
      send={({ note }, key) =>
        post(path`/v1/apps/${name}/rollback`, JSON.stringify({ module, note }), key)
      }
      done={versions.again}
    >
      <p>
        Module <Hash of={module} /> becomes the active one on every kernel.
      </p>
      <Note />
    </Order>
  );
  return (
    <Panel title={`${plain(name)} ${plain(version)}`}>
      <Needs need="watch">
        <Loaded query={versions} doing="Asking every kernel">
          {({ kept, silent }) => (
            <>
              {silent.length > 0 && (
                <p class="trouble">{sentence(named("kernel", silent))} did not answer.</p>
              )}
              <Table
                columns={[
                  "Version",
                  "Role",
                  "Module",
                  "Since (UTC)",
                  "#Kernels",
                  "#Waiting tasks",
                  "#",
                ]}
                rows={kept.filter((it) => it.name === name)}
                empty="No kernel has said."
              >
                {(it) => [
                  plain(it.version),
                  <span class={`badge ${it.role === "active" ? "good" : ""}`}>{it.role}</span>,
                  <Hash of={it.module} />,
                  moment(it.time_ms).slice(0, 19),
                  `${count(it.kernels)} of ${count(kernels)}`,
                  count(it.tasks),
                  it.role === "previous" && rollBack(it),
                ]}
              </Table>
            </>
          )}
        </Loaded>
      </Needs>
      <div class="types">
        {types.map((type) => (
          <Type of={type} />
        ))}
      </div>
    </Panel>
  );
}

function Type({ of: { name, docs, vats, beside, methods } }: { of: ActorType }) {
  const who = ({ access }: Method) =>
    typeof access === "string" ? access.toLowerCase() : `only ${plain(access.Only.join(", "))}`;
  return (
    <section>
      <h3>
        <span class="name">{plain(name)}</span>
        <span class="quiet">{vats === "OneEach" ? "a vat each" : `${count(vats.Pool)} vats`}</span>
        {beside && <span class="quiet">an id PREFIX:NAME lives beside {plain(beside)}/PREFIX</span>}
      </h3>
      <p class="quiet docs">{docs.split("\n\n")[0]}</p>
      <ul>
        {methods.map((method) => (
          <li title={method.docs}>
            <span class="name">{plain(method.name)}</span>
            <span class="quiet">{who(method) + (method.kind === "View" ? " view" : "")}</span>
          </li>
        ))}
      </ul>
    </section>
  );
}
