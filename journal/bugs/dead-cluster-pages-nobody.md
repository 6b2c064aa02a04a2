# A dead cluster raised no critical alert

Reproduction: `dead-cluster-pages-nobody`

Every critical rule read a series that a live node reports. When all nodes died, those series went stale, and only the warning `CrankNodeDown` fired.

`CrankClusterDown` reads Prometheus's own `up`. It looks back a day, so it also fires when the nodes leave the list of targets, as pods do.
The case "every node dies, or leaves the list of targets" in `alerts.test.yml` fails without it.
