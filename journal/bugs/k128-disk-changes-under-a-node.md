# A machine that resumes from a snapshot has forgotten its promises

**Open.** This is K128, from reading. It was not reproduced, and no fix was built.

A process that is rolled back together with its disk does not [rejoin](../../docs/internals/rejoin.md), since it has not restarted. From within, that looks like a pause.
To rejoin after every pause would keep a paused replica out while another is dead, though a majority runs. A hypervisor's generation id could tell the two apart, where there is one.
