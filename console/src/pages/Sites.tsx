// Each site, and whether the cluster could lose it now.

import type { Site } from "../api/answers";
import { Panel, Table } from "../parts/Panel";
import { plain, sentence } from "../words";

export function Sites({ sites }: { sites: Site[] }) {
  return (
    <Panel title="Sites">
      <Table
        columns={["Site", "#Nodes up", "#Leads", "May it be lost now?"]}
        rows={sites}
        tone={(site) => (site.lost || site.up === 0 ? "bad" : site.needed ? "warn" : "")}
      >
        {(site) => [
          plain(site.name),
          `${site.up} of ${site.nodes}`,
          site.standby ? "Standby" : site.leads,
          sentence(plain(site.verdict)),
        ]}
      </Table>
    </Panel>
  );
}
