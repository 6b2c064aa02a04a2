# The files for Docker, Kubernetes, systemd and Grafana had never been run

**Fixed in part.** This is K86, which a review listed. The files for systemd and Kubernetes have now been run. No container engine, Grafana or Amazon bucket was at hand.

**systemd.** The steps of [deploy/](../../deploy/README.md) were followed under systemd 252, in a virtual machine with one node. It was founded, took a deploy and a call, cached its code, came back after SIGTERM and SIGKILL, and stayed down after exit 2.

That found one bug. `ProtectSystem=strict` left only `/var/lib/crank` writable, so a node with `--archive` in a shared folder made no backup, and logged `Read-only file system`. The folder that the manual's upgrade makes, `/var/lib/crank-6`, lay outside too.
The unit now has `ProtectSystem=full`, and a second run wrote to both.

**Kubernetes.** An API server and controller manager took the manifest under the `restricted` policy, and made its five pods. Those ran as processes, each with its pod's environment, user, secret and read-only root, in a network namespace of its own.
`crank init`, the probes, a deploy and a call worked. So did a restart of each pod at a new IP address, one of them with an empty volume. Nothing was wrong.

That an update goes on past a halted replica [was chosen](../readiness.md): Kubernetes has one readiness for traffic and updates, and one halted kernel must not take every pod out of service.
