# Starved nodes of a secure cluster did not meet again after restarts

**Open.** This is K54, which three full checks of the promises showed at a load of 200 to 400. It has not shown since [the check's proxy](../checking-the-promises.md) was replaced, so no test can show it.

An independent check starved seven nodes on one core, with no proxy. They took 24 s, 53 s and once over 70 s to be ready, but showed no lasting hang.

One cause that fits is fixed: [rounds of questions](k66-slow-links-make-no-token.md) ended after 1.2 s however slow the answers were, so no map was confirmed. A handshake still has three seconds.
