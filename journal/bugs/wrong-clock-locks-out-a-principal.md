# One wrong clock locked a principal out for hours

Reproduction: `wrong-clock-locks-out-a-principal`

Found by the review of `72f2b53`.

## How it showed

A principal was revoked through a node whose clock was three hours ahead. No new token of that principal worked for three hours.

## Cause

One node's clock dated the revocation, and one seed's clock dated each token. A token from a seed whose clock was ahead outlived a revocation likewise.

## Fix

Both are dated by the median of the clocks of the nodes that are asked about the map. When only two answer, a revocation has the later, since it must not miss.

## Test

`a_wrong_clock_dates_neither_a_revocation_nor_a_token`. It failed with the node's own clock.

## Cost

A revocation takes a round of questions, which lasts 1.2 seconds if a replica of the control kernel is silent.

## Independent check

It broke in two ways, both reproduced on the programs from before and fixed.

With one node of three down, a clock that was ahead dated tokens too, which then outlived their revocation. Of two clocks a token now has the earlier, and every token and revocation is dated after the principal's
last revocation, so one that was dated ahead locks nobody out. The test is `of_two_clocks_the_wrong_one_neither_locks_a_principal_out_nor_saves_its_token`.

A founder whose clock was ahead revoked, at a restore, the tokens of the next hours too. It now goes by the median of the founders' clocks, for which a knock has one more number. The test is
`a_founders_wrong_clock_does_not_date_the_end_of_the_tokens_from_before_a_restore`.

A token that is signed offline has only its machine's date. So it is refused for a while after a revocation, or a restore, that was dated by one or two clocks of which one was ahead.
