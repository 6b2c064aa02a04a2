# A cluster of 80 nodes once lost all its leaders

**Open.** This is K55. It was [seen once](../packets.md#open), with 80 nodes on eight crowded cores behind a delay line, and its logs are gone. So its cause is not known, and no test can show it.

Reading found two causes that fit, and both are fixed. Elections now [outlast slow links](k66-slow-links-make-no-token.md) and slow disks. That run has not been repeated since.
