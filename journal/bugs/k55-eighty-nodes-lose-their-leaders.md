# A cluster of 80 nodes once lost all its leaders

**No bug.** This is K55. It was [seen once](../packets.md#open), with 80 nodes on eight crowded cores behind a delay line, and its logs are gone. Reading found two causes that fit, and both are fixed: elections now [outlast slow links](k66-slow-links-make-no-token.md) and slow disks.

It was tried again with 80 secure nodes and 80 kernels on four busy cores, with no delay line. Leaders came and went under load, but none stayed lost.

- Offered 500 trades a second, the cluster settled 316, and every answer and the books were right. All 80 nodes passed `/readyz` one second after the load.
- Offered 5,000, the load was cut off unfinished after 100 s. All 80 passed two seconds later.

That they took minutes to meet at first is [K54](k54-starved-nodes-do-not-meet.md).
