# A node that cannot learn of a revocation or a removal goes on without it (K43, K114, K115)

**Open.** An independent check of the documents listed it. One way into it is [fixed](full-disk-revives-revoked-token.md), and a feed at such a node [now ends](feed-stays-at-cut-off-node.md) unless it hears every kernel.

A lease on the map would bound the rest. But a node that is cut off from the control plane [sees the same](removed-node-poses-as-control-leader.md#what-no-fix-can-reach) as one whose control plane is down,
and that one must serve (D69). A lease would also lock out the admin who must recover the control kernel. So it could only be a setting that is off by default, and was not built.
