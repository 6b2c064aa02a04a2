// Asks addresses whether they answer, and for which cluster, before any request is sent to them.

import type { ClientRequest, IncomingMessage } from "node:http";
import { type Problem, Setback, unsent } from "./answer.js";

/** Every response names its cluster in this header. A node refuses a request that names another. */
export const CLUSTER = "crank-cluster";
/** Once one address has answered, the others have this much longer. */
const STRAGGLER_LIMIT_MS = 250;

export function clusterOf(response: IncomingMessage): string | undefined {
  return response.headers[CLUSTER]?.toString();
}

/** The URLs that answer, and their cluster's id. Throws if none does, or if they disagree. */
export async function probeAll(
  urls: readonly string[],
  probe: (url: string) => ClientRequest,
  limitMs: number,
): Promise<{ answering: string[]; cluster?: string }> {
  const answers: { url: string; cluster?: string }[] = [];
  const urlByCluster = new Map<string, string>();
  const failures: Problem[] = [];
  const requests = urls.map((url) => ({ url, request: probe(url) }));
  const stop = () => {
    for (const { request } of requests) request.destroy(new Error("it did not answer in time"));
  };
  const timers = [setTimeout(stop, limitMs)];
  const ends = requests.map(async ({ url, request }) => {
    try {
      const response = await new Promise<IncomingMessage>((resolve, reject) => {
        request.on("response", resolve).on("error", reject).end();
      });
      response.destroy();
      // A proxy may keep `/healthz` to itself, and says 5xx if it has no node.
      if (response.statusCode! >= 500) throw new Error(`status ${response.statusCode}`);
      const cluster = clusterOf(response);
      if (cluster !== undefined) urlByCluster.set(cluster, url);
      answers.push({ url, cluster });
      timers.push(setTimeout(stop, STRAGGLER_LIMIT_MS));
    } catch (error) {
      failures.push(unsent(`${url}: ${error}`));
    }
  });
  await Promise.all(ends);
  timers.forEach(clearTimeout);

  if (answers.length === 0) throw new Setback(failures[0]!);
  if (urlByCluster.size > 1) {
    const both = [...urlByCluster.values()].join(" and ");
    const detail = `${both} are different clusters; give addresses of one`;
    throw new Setback({ status: 409, code: "mixed_clusters", outcome: "refused", detail });
  }
  // One that names no cluster may be waiting to join.
  const [cluster] = urlByCluster.keys();
  return { answering: answers.filter((it) => it.cluster === cluster).map((it) => it.url), cluster };
}
