# A vouch started a kernel from nothing, because its survivor stalled for two seconds

Reproduction: the test below. An independent check of [vouch-founds-empty-kernel](vouch-founds-empty-kernel.md) found it.

## How it showed

Two of three disks were lost. The operator saw that the third replica had every batch, and vouched. Its machine stalled just then, and the other two began an empty kernel.

## Cause

A vouch voids all earlier answers, and gave up any replica that did not answer again within 20 heartbeats.

## Fix

A replica remembers who testified to something to keep within an election timeout before the vouch. Unless such a peer had hung up by then, the vouch
waits for it, and lapses if it stays silent. The next vouch lists it as unreachable, and goes on without it.

## Test

`a_vouch_does_not_go_on_without_a_survivor_that_is_slow`, among the simulator's stories. It was seen to fail without the fix.

## Cost

A vouch that comes within an election timeout of a survivor's falling silent must be given again.

## Still open

The vouch does not name the replicas that the operator saw. One that has been silent for an election timeout when the vouch arrives is given up, as any
unreachable one is, even if an earlier run of the command had listed it.

## Independent check

By reading only, what is still open is an unreachable disk, and no bug. `--accept-loss` asks for the replicas anew, and is documented to give up those that do not answer. Their disks are left alone.
If one answers that question and then never takes its vouch, the command fails, though the others may have gone on. The weakness is that the command prints its own list only afterwards, so an operator cannot
make it depend on what an earlier run showed.
