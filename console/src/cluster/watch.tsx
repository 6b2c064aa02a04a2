// What is watched whichever page is open, so that an alarm is never on another.

import { type ComponentChildren, createContext } from "preact";
import { useContext, useRef } from "preact/hooks";
import type { Incident, Overview, Rates, Standing } from "../api/answers";
import { get } from "../api/client";
import { askEach, type Query, useQuery } from "../api/query";
import { useMay } from "../session";
import { type Cluster, isAway, judge } from "./health";
import { type News, newsBetween } from "./news";

const PAUSE_MS = 1000;
const PATIENCE_MS = 8000;
export const CHART_MS = 180_000;
const NEWS_MAX = 50;
/** Incidents take three reads of each kernel, so a large cluster is asked less often. */
const INCIDENT_PAUSE_MS = { least: 5000, forEachKernel: 250 };
/** The server lists no more at once. */
export const INCIDENTS_MAX = 100;

export interface Watched {
  cluster: Cluster;
  samples: (Rates & { time_ms: number })[];
  news: News[];
}

export interface Incidents {
  stalled: Incident[];
  letters: Incident[];
  paused: { kernel: number; vat: string }[];
  /** Kernels that could not be asked. */
  silent: number[];
  /** Whether some kernel may have more. */
  isCut: boolean;
}

const WatchedNow = createContext<Query<Watched>>(null!);
const IncidentsNow = createContext<Query<Incidents>>(null!);
export const useWatched = () => useContext(WatchedNow);
export const useIncidents = () => useContext(IncidentsNow);

export function Watch({ children }: { children: ComponentChildren }) {
  const last = useRef<Watched | undefined>(undefined);
  const look = async (signal: AbortSignal) =>
    (last.current = advance(last.current, await get("/v1/overview", signal, PATIENCE_MS)));
  const watched = useQuery(useMay("watch") ? "overview" : null, look, {
    pauseMs: PAUSE_MS,
    evenHidden: true,
  });
  const { least, forEachKernel } = INCIDENT_PAUSE_MS;
  const incidents = useQuery(
    watched.data ? "incidents" : null,
    (signal) => gather(last.current!.cluster, signal),
    { pauseMs: Math.max(least, forEachKernel * (watched.data?.cluster.kernels.length ?? 0)) },
  );
  return (
    <WatchedNow.Provider value={watched}>
      <IncidentsNow.Provider value={incidents}>{children}</IncidentsNow.Provider>
    </WatchedNow.Provider>
  );
}

function advance(last: Watched | undefined, overview: Overview): Watched {
  const { time_ms, rates } = overview;
  if (last?.cluster.time_ms === time_ms) return last;
  const cluster = judge(overview, last?.cluster);
  const kept = last?.samples.filter((it) => it.time_ms > time_ms - CHART_MS) ?? [];
  const news = last ? [...newsBetween(last.cluster, cluster).reverse(), ...last.news] : [];
  return { cluster, samples: [...kept, { ...rates, time_ms }], news: news.slice(0, NEWS_MAX) };
}

/** Like `askEach`, but it does not wait for kernels that are known to have no answer. */
export async function askKernels<T>(cluster: Cluster, ask: (kernel: number) => Promise<T>) {
  const kernels = cluster.groups.filter((it) => !it.isControl);
  const away = kernels.filter(isAway).map((it) => it.id);
  const present = kernels.map((it) => it.id).filter((id) => !away.includes(id));
  const { answers, silent } = await askEach(present, ask);
  return { answers, silent: [...away, ...silent].sort((a, b) => a - b) };
}

async function gather(cluster: Cluster, signal: AbortSignal): Promise<Incidents> {
  const { answers, silent } = await askKernels(cluster, async (kernel) => {
    const list = (name: string) =>
      get<Record<string, Incident[]>>(`/v1/kernels/${kernel}/${name}`, signal);
    const lists = [(await list("stalled")).stalled, (await list("dead-letters")).dead_letters];
    const { paused } = await get<Standing>(`/v1/kernels/${kernel}/standing`, signal);
    return { lists, paused: paused.map(({ vat }) => ({ kernel, vat })) };
  });
  const all = (place: number) =>
    answers.flatMap((it) => it.lists[place]).sort((a, b) => a.time_ms - b.time_ms);
  const isCut = answers.flatMap((it) => it.lists).some((list) => list.length >= INCIDENTS_MAX);
  const paused = answers.flatMap((it) => it.paused).sort((a, b) => a.kernel - b.kernel);
  return { stalled: all(0), letters: all(1), paused, silent, isCut };
}
