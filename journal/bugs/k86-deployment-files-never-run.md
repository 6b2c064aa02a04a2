# The files for Docker, Kubernetes, systemd and Grafana have never been run

**Open.** This is K86, which a review listed. No container engine, Kubernetes or Amazon bucket was at hand, so no test can show it. [deploy/](../../deploy/README.md) says what is checked instead.

That an update goes on past a halted replica [was chosen](../readiness.md): Kubernetes has one readiness for traffic and updates, and one halted kernel must not take every pod out of service.
