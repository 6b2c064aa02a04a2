# A vouch started a kernel from nothing, because its survivor stalled for two seconds

Reproduction: the test below. An independent check of [vouch-founds-empty-kernel](vouch-founds-empty-kernel.md) found it.

## How it showed

Two of three disks were lost. The operator saw that the third replica had every batch, and vouched. Its machine stalled just then, and the other two began an empty kernel.

## Cause

A vouch voids all earlier answers, and gave up any replica that did not answer again within 20 heartbeats.

## Fix

Each run of `crank vouch` gives the replicas the list that it shows, and they keep it until they next have a leader (`replica/sources.rs`). No vouch goes on without a replica of that list.
If `--accept-loss` finds that one which an earlier run has listed does not answer, it does nothing but show the new list. So a replica that the operator has been shown is given up only after being shown as unreachable.

A replica also waits for a peer that testified to something to keep within an election timeout before the vouch, unless that has hung up. That was the first fix, which alone gave up a survivor that
had been silent for a second. It stays for an operator who gives `--accept-loss` at once.

The command's vouch counts only while its list stands. Before, an order that arrived again in a later outage reopened the kernel a second time.

## Test

The stories `a_vouch_does_not_go_on_without_a_survivor_that_is_slow`, `a_vouch_gives_up_no_replica_that_was_listed_however_long_it_has_been_silent` and `a_vouch_that_is_repeated_in_a_later_outage_does_nothing`.
Each was seen to fail without its rule. `lost_disks::a_vouch_gives_up_no_replica_that_an_earlier_run_has_shown` runs the command.

## Cost

- A vouch must be given again if a replica has fallen silent since the last run. One that answers the command and not its peers holds the vouch up until it is stopped.
- The list is in memory. If every replica that has it restarts, `--accept-loss` goes by its own list, as a first run does.
- Peers have the orders `List` and `VouchAsListed`, and a replica's status has `listed`, which `/v1/cluster` shows too.

## Late and repeated orders

`repair` has no key either. By reading, it needs none: the command never sends it twice, a door or a node that was away refuses it, and it acts only on a replica that has halted, which it rebuilds from its peers.

## Independent check

The simulator gives the plain order, so it was made to list every replica and vouch as listed, as the command does. All of 80 seeds with lost majorities, moves, absences and cuts passed.

A late vouch still counted under a later list, and a plain `POST /vouch` under none. [Both are fixed](late-vouch-loses-requests.md).
