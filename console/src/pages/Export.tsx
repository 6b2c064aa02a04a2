// The front page of `crank console`, which has a history and no cluster.

import { Heading, Panel, Table } from "../parts/Panel";
import { to } from "../places";
import { useExport } from "../session";
import { count, plain } from "../words";

export function ExportPage() {
  const { location, kernels } = useExport()!;
  return (
    <>
      <Heading kind="Export" name={<code>{plain(location)}</code>} />
      <p class="lead">
        Press <kbd>/</kbd> and give a request, a delivery such as <code>3.812.0</code>, an actor
        such as <code>firm/f1</code> or a call such as <code>contract/c1 key t1</code>, or begin
        with a kernel’s last deliveries. Each page is made by replay, and every batch that is run
        must give its recorded hash. <code>crank replay</code> checks the whole.
      </p>
      <div class="columns">
        <Panel title="Kernels">
          <Table columns={["Kernel", "#Batches", "#Checkpoints"]} rows={kernels}>
            {({ id, end, checkpoints }) => [
              <a href={to.kernel(id)}>Kernel {id}</a>,
              count(end),
              count(checkpoints),
            ]}
          </Table>
        </Panel>
      </div>
    </>
  );
}
