# Silent connections kept newcomers from a node that had no cluster yet

Reproduction: `strangers-fill-the-lobby`

Found by the review of `72f2b53`.

## How it showed

With 8,192 silent connections open to the first seed, it hung up on every newcomer, and the founding was held up.

## Cause

The lobby had one limit for strangers and for callers that had shown the join secret, and it turned the newest away.

## Fix

The lobby has a porch, as the peer port of a member has: the stranger that has waited longest makes way. Callers that have shown the secret have places of their own.

## Test

`strangers_in_the_lobby_make_way_for_a_newcomer`. It failed without the fix.

## Cost

None.

## Independent check

By reading, strangers cannot keep a newcomer out. A removed node could fill the list of eight callers that a wiped seed knocks at. Only those who [can be believed](wiped-seed-believes-removed-node.md) are listed now.
