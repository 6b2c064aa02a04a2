# Sharing a node's memory among principals

**Problem.** [One token could stop all growth](bugs/k40-one-token-stops-all-growth.md). Only a kernel can tell whether a request grows the state, and only a node knows how much memory there is.

| Option | Why not, or why |
|---|---|
| While memory is short, let small users go on | The manual promises that growth stops at 70%, and the rest is needed for work under way |
| A fixed quota for each principal on each kernel | No number suits both a node of 1 GiB with 64 kernels and one of 256 GiB with four |
| A new level at 55%, at which each kernel refuses its own largest user | On a kernel that the token never called, that is the victim |
| **Kernels count, and a node names in their logs whom to refuse** | Chosen. Every replay refuses the same work, and a follower can do it as well as a leader |

Only the last was built. The share is a dynamic threshold, as in the buffers of a switch: four times the room that is left. It needs no setting, and leaves room however many principals fill up in turn.

A restraint lasts 15 s and is renewed, so several nodes need not agree, and a dead node's restraint ends. It names methods, so the same principal can still trade and remove rows.
A row does not record who stored it, since that would cost every row six bytes. So the counts are estimates wherever one principal removes another's rows.
