# A node that had been suspended honoured a revoked token

Reproduction: `suspended-node-honours-revoked-token`

Found by the review of `72f2b53`.

## How it showed

A node whose machine had slept through a revocation let the token trade.

## Cause

It noticed an absence only by its steady clock, which stands still in a suspend. A pause that fell while it was asking around also went unnoticed.

## Fix

It goes by whichever clock says more, and asks again if it was stopped while it asked.

A node that is **cut off** cannot know what it has missed, so the kernels decide. Each call and command carries the last revocation that its door knew of, and a leader
refuses one that lacks a revocation which the leader has known for five seconds (`node/src/revocations.rs`). That also covers what waited at the door until the cut
ended. A token is looked at once more after its request has waited for its body or for the catalog.

If a majority of a kernel is cut off from the control plane together with the door, no fix is possible. Those nodes see the same as in an outage of the control plane
in which nothing was revoked, and there they must serve.

## Test

`a_node_that_wakes_from_a_suspend_asks_what_was_revoked_before_it_judges_a_token`. It failed with only the steady clock.
`a_leader_refuses_what_a_door_admitted_before_it_heard_of_an_old_revocation`. It failed with the leader's check taken out.

## Cost

Each request reads one more clock and takes a shared lock. When the wall clock is set forward by two seconds or more, tokens wait for one round of questions.

A forwarded operation has one more number. A door that lags a revocation by over five seconds has all its calls refused until it catches up, whatever their tokens. So has a call that
waits at a door for that long across a revocation.

## Independent check

By reading. Every operation that a token can cause on a kernel is a call or a directive, so the leader's check covers all. The case that is said to be beyond any fix is so, but it was stated too narrowly: the
leader goes by its own node's knowledge, and takes none from a peer that it does not believe. security.md now says that. A node that is cut off still answers a revoked token's reads from its own replicas, which changes nothing.
An order to repair or to vouch goes to a node and not through a leader, so only the door that takes it judges its token.
