// What actors log, as it happens, newest first.

import { useRef } from "preact/hooks";
import { get, path } from "../api/client";
import { useQuery } from "../api/query";
import { Loaded, Needs, Panel, Table } from "../parts/Panel";
import { to } from "../places";
import { moment, named, plain, sentence } from "../words";

const PAUSE_MS = 500;
const LINES_MAX = 300;
const TONES: Record<string, string> = { warn: "warn", error: "bad" };

type Line = { time_ms: number; delivery: string; actor: string; level: string; text: string };
type Page = { lines: Line[]; next: string; gap: boolean; silent_kernels: number[] };

/** `of` is a type, an actor, or nothing. */
export function LogsPage({ of = "" }: { of?: string }) {
  return (
    <Needs need="audit">
      <div class="heading filters">
        <h1>Logs</h1>
        <input
          aria-label="Type or actor"
          placeholder="Type or actor"
          spellcheck={false}
          defaultValue={of}
          onChange={(event) => (location.hash = path`#/logs/${event.currentTarget.value.trim()}`)}
        />
      </div>
      <Followed of={of} />
    </Needs>
  );
}

function Followed({ of }: { of: string }) {
  const [type, ...id] = of.split("/");
  const filter = of && path`type=${type}` + (id.length > 0 ? path`&id=${id.join("/")}` : "");
  const seen = useRef<Page | undefined>(undefined);
  const more = async (signal: AbortSignal) => {
    const old = seen.current;
    const wanted = [filter, old && `after=${old.next}`].filter(Boolean).join("&");
    const page = await get<Page>(`/v1/logs?${wanted}`, signal);
    const lines = [...page.lines.reverse(), ...(old?.lines ?? [])].slice(0, LINES_MAX);
    return (seen.current = { ...page, lines, gap: page.gap || !!old?.gap });
  };
  return (
    <Panel title="Lines, newest first">
      <Loaded query={useQuery("logs", more, { pauseMs: PAUSE_MS })} doing="Asking every kernel">
        {({ lines, gap, silent_kernels }) => (
          <>
            {silent_kernels.length > 0 && (
              <p class="trouble">{sentence(named("kernel", silent_kernels))} did not answer.</p>
            )}
            {gap && <p class="trouble">Some lines may be missing. A trace has them all.</p>}
            <Table
              columns={["Time (UTC)", "Level", "Actor", "Text", "Delivery"]}
              rows={lines}
              empty="Nothing has been logged lately."
            >
              {(line) => [
                moment(line.time_ms),
                <span class={`badge ${TONES[line.level] ?? ""}`}>{line.level}</span>,
                <a href={to.actor(line.actor)}>{plain(line.actor)}</a>,
                <span class="log-text">{plain(line.text)}</span>,
                <a href={to.request(line.delivery)}>{line.delivery}</a>,
              ]}
            </Table>
          </>
        )}
      </Loaded>
    </Panel>
  );
}
