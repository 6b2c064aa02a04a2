// A call, found by the idempotency key that its client gave it.

import type { Json } from "../api/answers";
import { forgetKey } from "../api/call";
import { get, path, type Problem } from "../api/client";
import { useQuery } from "../api/query";
import { Empty, Facts, Heading, Loaded } from "../parts/Panel";
import { to } from "../places";
import { useExport, useMay } from "../session";
import { plain, spell } from "../words";
import { RequestPage } from "./Request";

/** Without `principal`, the key is one of the token's own, or in an export anybody's. */
export function KeyPage({ place: [type, id, key, principal] }: { place: string[] }) {
  const isLive = !useExport();
  const keys = path`/v1/keys/${type}/${id}/`;
  const where = keys + path`${key}` + (principal ? path`?principal=${principal}` : "");
  const lookUp = async (key: string, where: string, signal: AbortSignal) => {
    const resolve = () => !principal && forgetKey(path`/v1/actors/${type}/${id}/`, key);
    try {
      const call = await get<{ request: string; result?: Json }>(where, signal);
      if ("result" in call) resolve();
      return {
        key,
        request: call.request,
        outcome: "result" in call ? spell(call.result) : "running",
      };
    } catch (error) {
      const { request, outcome, message } = error as Problem;
      if (!request) throw error;
      if (!["refused", "unknown"].includes(outcome)) resolve();
      return { key, request, outcome: `${outcome}: ${plain(message)}` };
    }
  };
  // The search box reads "PO 3 of 7" as a key and a principal, but all of it may be the key.
  const whole = `${key} of ${principal}`;
  const find = (signal: AbortSignal) =>
    lookUp(key, where, signal).catch((problem: Problem) => {
      if (!principal || (problem.outcome === "unknown" && problem.status !== 404)) throw problem;
      return lookUp(whole, keys + path`${whole}`, signal).catch(() => Promise.reject(problem));
    });
  const [found, mayTrace] = [useQuery(where, find), useMay("audit")];
  return (
    <>
      <Heading kind="Key" name={<code>{plain(found.data?.key ?? key)}</code>} />
      <Loaded query={found} doing="Looking it up">
        {({ request, outcome }) => (
          <div class="panel strip">
            <Facts
              of={{
                Actor: <a href={to.actor(`${type}/${id}`)}>{plain(`${type}/${id}`)}</a>,
                ...(isLive && { Outcome: <code>{outcome}</code> }),
                Request: <code>{request}</code>,
              }}
            />
          </div>
        )}
      </Loaded>
      {found.problem?.status === 404 && isLive && !principal && (
        <Empty>
          Only your own keys were searched. For another’s, add its principal, as in{" "}
          <code>{plain(`${type}/${id} key ${key}`)} of firm/ada</code>.
        </Empty>
      )}
      {mayTrace && found.data && <RequestPage subject={found.data.request} />}
    </>
  );
}
