// Asking once, or again and again, for as long as something is on the screen.

import { useEffect, useState } from "preact/hooks";
import { get, type Problem } from "./client";

/** With neither `data` nor `problem` it is loading. With both, the data is stale. */
export interface Query<T> {
  data?: T;
  problem?: Problem;
  again: () => void;
}

/** A browser has six connections to a node, and the overview must always find one. */
const AT_ONCE = 2;

/**
 * Runs `load` afresh whenever `name` changes, and not at all while that is null. The pause begins when an
 * answer has come, so a slow node is asked less often. A tab that is hidden asks nothing more.
 */
export function useQuery<T>(
  name: string | null,
  load: (signal: AbortSignal) => Promise<T>,
  { pauseMs = 0, evenHidden = false } = {},
): Query<T> {
  const [state, setState] = useState<{ name?: string; data?: T; problem?: Problem }>({});
  const [round, setRound] = useState(0);
  useEffect(() => {
    if (name === null) return;
    const leaving = new AbortController();
    const { signal } = leaving;
    void (async () => {
      do {
        try {
          const data = await load(signal);
          if (!signal.aborted) setState({ name, data });
        } catch (error) {
          const problem = error as Problem;
          if (!signal.aborted)
            setState((old) => ({ ...(old.name === name && old), name, problem }));
        }
        do await new Promise((wake) => setTimeout(wake, pauseMs));
        while (pauseMs && document.hidden && !evenHidden && !signal.aborted);
      } while (pauseMs && !signal.aborted);
    })();
    return () => leaving.abort();
  }, [name, round]);
  const again = () => {
    setState((old) => ({ ...old, problem: undefined }));
    setRound((round) => round + 1);
  };
  return { ...(state.name === name && state), again };
}

export function useGet<T>(path: string | null, pauseMs = 0): Query<T> {
  return useQuery(path, (signal) => get<T>(path!, signal), { pauseMs });
}

/** Asks some kernels a few at a time, and lists those that did not answer. */
export async function askEach<T>(kernels: number[], ask: (kernel: number) => Promise<T>) {
  const [waiting, answers, silent] = [[...kernels], [] as T[], [] as number[]];
  const work = async () => {
    for (let kernel; (kernel = waiting.shift()) !== undefined;) {
      try {
        answers.push(await ask(kernel));
      } catch {
        silent.push(kernel);
      }
    }
  };
  await Promise.all(Array.from({ length: AT_ONCE }, work));
  return { answers, silent };
}
