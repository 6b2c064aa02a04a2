// A call, found by the idempotency key that its client gave it.

import type { Json } from "../api/answers";
import { get, path, type Problem } from "../api/client";
import { useQuery } from "../api/query";
import { Facts, Heading, Loaded } from "../parts/Panel";
import { to } from "../places";
import { useMay } from "../session";
import { plain, spell } from "../words";
import { RequestPage } from "./Request";

/** Without `principal`, the key is one of the token's own. */
export function KeyPage({ place: [type, id, key, principal] }: { place: string[] }) {
  const whose = principal ? path`?principal=${principal}` : "";
  const where = path`/v1/keys/${type}/${id}/${key}` + whose;
  const find = async (signal: AbortSignal) => {
    try {
      const call = await get<{ request: string; result?: Json }>(where, signal);
      return { request: call.request, outcome: "result" in call ? spell(call.result) : "running" };
    } catch (error) {
      const { request, outcome, message } = error as Problem;
      if (!request) throw error;
      return { request, outcome: `${outcome}: ${plain(message)}` };
    }
  };
  const [found, mayTrace] = [useQuery(where, find), useMay("audit")];
  return (
    <>
      <Heading kind="Key" name={<code>{plain(key)}</code>} />
      <Loaded query={found} doing="Looking it up">
        {({ request, outcome }) => (
          <div class="panel strip">
            <Facts
              of={{
                Actor: <a href={to.actor(`${type}/${id}`)}>{plain(`${type}/${id}`)}</a>,
                Outcome: <code>{outcome}</code>,
                Request: <code>{request}</code>,
              }}
            />
          </div>
        )}
      </Loaded>
      {mayTrace && found.data && <RequestPage subject={found.data.request} />}
    </>
  );
}
