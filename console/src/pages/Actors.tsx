// The actors of one type, by the start of their ids.

import type { Apps } from "../api/answers";
import { path } from "../api/client";
import { useGet } from "../api/query";
import { useKept, usePages } from "../parts/Pager";
import { Empty, Loaded, Needs, Panel } from "../parts/Panel";
import { to } from "../places";
import { plain } from "../words";

export function ActorsPage({ type }: { type?: string }) {
  const [apps, [prefix, setPrefix]] = [useGet<Apps>("/v1/apps"), useKept("prefix", "")];
  const types = apps.data?.apps.flatMap((app) => app.manifest.types.map((it) => it.name)) ?? [];
  const chosen = type || types[0];
  return (
    <Needs need="read">
      <div class="heading filters">
        <h1>Actors</h1>
        <select
          aria-label="Type"
          value={chosen}
          onChange={(event) => (location.hash = path`#/actors/${event.currentTarget.value}`)}
        >
          {types.map((name) => (
            <option value={name}>{plain(name)}</option>
          ))}
        </select>
        <input
          aria-label="Id begins with"
          placeholder="Id begins with"
          spellcheck={false}
          defaultValue={prefix}
          onChange={(event) => setPrefix(event.currentTarget.value)}
        />
      </div>
      <Loaded query={apps}>
        {() =>
          chosen ? (
            <Listed key={`${chosen}/${prefix}`} type={chosen} prefix={prefix} />
          ) : (
            <Empty>No app is deployed.</Empty>
          )
        }
      </Loaded>
    </Needs>
  );
}

function Listed({ type, prefix }: { type: string; prefix: string }) {
  const { after, buttons } = usePages(prefix);
  const page = useGet<{ ids: string[]; next: string | null }>(
    path`/v1/actors/${type}?prefix=${prefix}` + after,
  );
  return (
    <Panel title={plain(type)} aside={buttons(page.data?.next)}>
      <Loaded query={page} doing="Asking every kernel">
        {({ ids }) =>
          ids.length > 0 ? (
            <ul class="ids">
              {ids.map((id) => (
                <li>
                  <a href={to.actor(`${type}/${id}`)}>{plain(id)}</a>
                </li>
              ))}
            </ul>
          ) : (
            <Empty>There is no such actor, as far as your token reaches.</Empty>
          )
        }
      </Loaded>
    </Panel>
  );
}
