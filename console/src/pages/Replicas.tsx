// The replicas of one kernel, or on one node.

import type { ComponentChildren } from "preact";
import type { JudgedKernel, JudgedReplica } from "../cluster/health";
import { Repair } from "../parts/Alarms";
import { Table } from "../parts/Panel";
import { Hash } from "../parts/Value";
import { count, plain } from "../words";
import { Marked } from "./Placement";

type Row = { kernel: JudgedKernel; replica: JudgedReplica };

const FIGURES = ["#Term", "#Batch", "#Behind", "Hash of that batch", "#Checkpoint", "#History to"];

export const known = (number?: number | null) => (number == null ? "–" : count(number));

export function Replicas(props: {
  rows: Row[];
  first: string;
  name: (row: Row) => ComponentChildren;
}) {
  return (
    <Table
      columns={[props.first, "State", ...FIGURES, "Remarks"]}
      rows={props.rows}
      empty="It holds no replica."
      tone={({ replica }) => (replica.mark === "halted" ? "alarming" : "")}
    >
      {({ kernel, replica }) => [
        <span class="whole">{props.name({ kernel, replica })}</span>,
        <Marked of={replica} />,
        known(replica.term),
        known(replica.batch),
        known(replica.lag),
        <Hash of={replica.hash} />,
        known(replica.checkpoint),
        known(replica.history),
        <div class="remarks">
          <span>
            {kernel.joining.includes(replica.node) && "Joining. "}
            {kernel.leaving.includes(replica.node) && "Leaving. "}
            {plain(replica.reason ?? "")}
          </span>
          {replica.mark === "halted" && <Repair kernel={kernel.id} node={replica.node} />}
        </div>,
      ]}
    </Table>
  );
}
