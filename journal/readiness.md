# Two readiness probes

`/readyz` fails if any replica on the node has no leader. Kubernetes used it to choose the pods behind the Service. So when one kernel lost its majority,
its surviving nodes went out of service, though they still served the other kernels. If every node holds that kernel, the Service has no pod left.

| Option | Why not, or why |
|---|---|
| Loosen `/readyz` | Operators wait for it before they replace the next disk, which may hold the last copy of some data |
| Probe `/healthz` | An update would stop the next pod while the last one was still catching up |
| Stay ready after the first 200 | If the cluster restarts while one kernel is shut, no pod ever gets there |
| **Add `/readyz/traffic`, which counts only the node's own trouble** | It fails while the node stops, is behind a leader, or knows no leader at all |

The cost: Kubernetes has one readiness for traffic, updates and evictions. A halted replica, or one that waits to get its vote back, no longer holds up the
last two. That can pause a kernel until the pod returns, but loses nothing. `minReadySeconds` leaves time for the vote during an update.

None of this has run on Kubernetes. A test asks real nodes for the path that the manifest names.
