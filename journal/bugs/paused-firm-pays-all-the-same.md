# A paused firm paid

Reproduction: `paused-firm-pays-all-the-same`

Found by an independent check of the kernel's transactions, and the project's own check of promises.

## How it showed

A firm's cash fell seconds after its pause had got 200. A long transaction of another kernel had debited it before.

## Cause

A part that has voted is not run again, so it never noticed the pause.

## Fix

A pause, at the home and at each branch, tells the roots of the parts that have voted there to start again. The server confirms it only when those parts have ended. If a root has decided already, its `Commit` is thus applied before the answer.

## Test

`kernel/decided::a_pause_ends_the_attempts_that_have_voted_at_its_vat`

## Cost

A pause takes a round trip longer. It ends as `unknown` while such a root is down.
