# A removed machine can pose as its old host to clients until its certificate expires (K44)

**No fix exists, so this is among [the assumptions](../../docs/guide/guarantees.md#what-is-assumed).** An independent check of the documents listed it. No fix in the cluster is possible.

A client knows the authority's certificate and an address. If that address leads to the removed machine, the client speaks to nobody else, and sees the same bytes as before the removal.
So nothing that the cluster does can reach it. Only the certificate's expiry can, which `--certificate-lifetime` sets.

A shorter default was considered. But every node stops when the seeds have been down for two thirds of that time. A list of revoked certificates would have to come from a node,
which the same machine can withhold, and ordinary HTTP clients would not read it. The thief must also still get the traffic for that host's name.

`a_client_does_not_speak_to_a_removed_machine` shows it on real nodes, and is expected to fail.
