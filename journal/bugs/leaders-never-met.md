# Trades hung while the link between two leaders was cut, if one of them was new

Reproduction: `leaders-never-met`

Found by the review of `72f2b53`.

## How it showed

One link of three was cut, and a kernel then changed its leader. Trades between the two kernels hung with their holds open until the link was back.

## Cause

A stream was relayed only to a leader that its sender had heard, and only a leader said that it led.

## Fix

[That of the leader that was cut off](leader-cut-off.md): followers pass the question on, and the answer names the leader and shows the way.

## Test

`links::leaders_that_have_never_met_trade_across_their_cut_link`, with cuts in both directions and in either, and with one shard and two. It failed without the fix.

The unit test of the last leader's term went with `Routes::last_leader`: no packet is addressed to a leader whose term has ended any more.

## Cost

None beyond that fix's.

## Independent check

See [the leader that was cut off](leader-cut-off.md#independent-check).
