# Asking the cluster how far a kernel had got

**The problem.** A majority of old disks looks like a sound group from within. `k126-old-majority-goes-on` lost 40 confirmed calls in silence, while a peer and the store both held proof.

Only the option in bold was built, so the others are arguments.

| Option | |
|---|---|
| Shut a kernel that is acknowledged more than it has sent | By then it has served and reused the numbers. A deposed leader sees the same, and a kernel that only receives sees nothing |
| Keep each peer's last batch in the kernel | It changes the hashes. I then found that every checkpoint's summary already has it, for exports |
| Wait until every node and the store have answered | One dead node would keep every kernel down after a power cut |
| **Ask before the first replica joins, for a bounded time** | The answer counts as a witness's word of a commit, so shutting and vouching are as before |

The answer is an era and a batch, since a vouch uses batch numbers again. What a vouch gave up is of an earlier era, and so shuts nothing later.

**What is left.** Nothing outside a kernel knows of its last seconds if they sent no message. A node or store that is away is asked until it answers.
Its word then shuts the kernel only if that has yet to use the lost batches' numbers again.
