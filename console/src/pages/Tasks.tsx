// The handlers that wait, oldest first, and what for.

import { useGet } from "../api/query";
import { usePages } from "../parts/Pager";
import { Loaded, Panel, Table } from "../parts/Panel";
import { to } from "../places";
import { count, moment, named, plain, sentence } from "../words";

const PAUSE_MS = 3000;

const AWAITED = {
  sleep: "A sleep",
  condition: "A condition on its actor",
  funds: "Funds",
  transfer: "The parties to a transfer",
  escrow: "The other parts of its actor",
  reply: "A reply",
  lock: "Another transaction’s lock",
  kernels: "Other kernels",
  callee: "A call inside its transaction",
  decision: "Its transaction’s decision",
};

interface Wait {
  for: keyof typeof AWAITED;
  asset: string | null;
  until_ms: number | null;
  actor: string | null;
  method: string | null;
  stage: string | null;
}

interface Task {
  actor: string;
  method: string;
  request: string | null;
  began_ms: number;
  waiting_since_ms: number;
  failing: boolean;
  cancelling: boolean;
  waits: Wait[];
  wait_count: number;
}

type Page = { tasks: Task[]; next: string | null; silent_kernels: number[]; only_own: boolean };

export function TasksPage() {
  const { after, buttons } = usePages();
  const page = useGet<Page>(`/v1/tasks?limit=50${after}`, PAUSE_MS);
  return (
    <>
      <div class="heading">
        <h1>Tasks</h1>
      </div>
      <Panel title="Waiting handlers, oldest first" aside={buttons(page.data?.next)}>
        <Loaded query={page} doing="Asking every kernel">
          {({ tasks, silent_kernels, only_own }) => (
            <>
              {silent_kernels.length > 0 && (
                <p class="trouble">
                  {sentence(named("kernel", silent_kernels))} did not answer, so there may be more.
                </p>
              )}
              {only_own && (
                <p class="trouble">
                  Your token shows only the handlers of your own requests, within its scopes.
                </p>
              )}
              <Table
                columns={["Actor", "Method", "Began (UTC)", "Waits since", "For", ""]}
                rows={tasks}
                empty={
                  only_own || silent_kernels.length > 0 ? "None can be shown." : "No handler waits."
                }
              >
                {(task) => [
                  <a href={to.actor(task.actor)}>{plain(task.actor)}</a>,
                  <>
                    {plain(task.method)} {task.failing && <span class="badge warn">undoing</span>}
                    {task.cancelling && <span class="badge warn">cancelling</span>}
                  </>,
                  moment(task.began_ms),
                  moment(task.waiting_since_ms),
                  <>
                    {task.waits.map((wait) => (
                      <Awaited {...wait} />
                    ))}
                    {task.wait_count > task.waits.length &&
                      `and ${count(task.wait_count - task.waits.length)} more`}
                  </>,
                  task.request && <a href={to.request(task.request)}>Trace</a>,
                ]}
              </Table>
            </>
          )}
        </Loaded>
      </Panel>
    </>
  );
}

function Awaited({ for: what, until_ms, actor, asset, method, stage }: Wait) {
  return (
    <div>
      {actor && what === "funds" ? (
        <>
          Enough {plain(asset!)} at <a href={to.actor(actor)}>{plain(actor)}</a>
        </>
      ) : actor ? (
        <>
          <a href={to.actor(actor)}>{plain(actor)}</a> {plain(method!)}{" "}
          <span class={stage === "paused" ? "badge warn" : "badge"}>
            {stage!.replace("_", " ")}
          </span>
        </>
      ) : stage === "outside" ? (
        "A server outside"
      ) : (
        AWAITED[what]
      )}
      {until_ms !== null && <span class="quiet"> until {moment(until_ms)}</span>}
    </div>
  );
}
