# A 503 after a gateway's 502 hides a charge from the actor, which pays twice

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/gateway-hides-a-charge.py) is expected to fail.

A payment server behind its gateway makes a charge and crashes before it answers. The gateway says 502 or 504 to that attempt, and 503 to the repeats. The actor gets a
plain 503, "try later". It tries later, under a new key, and pays twice. With 429 in place of 503, or with no gateway, it gets `timeout`: "it may have been carried out".
Promise: N136 (a call fails with `timeout` if an earlier attempt's answer was lost). This is what retry-after-hides-a-charge left open.
Takes: one crash of another server that has a load balancer in front of it, and an outage longer than the call's timeout, or a long `Retry-After`.
Cause: crates/server/src/outbound/attempts.rs, `Attempts::make`. A 502 or 504 does not set `has_lost_an_answer`, and casts doubt only on a later 4xx.
