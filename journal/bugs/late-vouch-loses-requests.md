# A vouch that arrived in a later outage gave up confirmed requests

Reproduction: none but its tests. It was left by [vouch-overlooks-slow-survivor](vouch-overlooks-slow-survivor.md).

Found by an independent check of [vouch-overlooks-slow-survivor](vouch-overlooks-slow-survivor.md).

## How it showed

A kernel was vouched for and went on. Later, nodes 2 and 3 confirmed a request while node 1 was down. Then node 2 lost its disk, and node 3 was down for a while, which loses nothing. An operator asked what a vouch would
give up, and did not accept it. The first outage's order then arrived again at nodes 1 and 2. The kernel went on without the request, and node 3 halted when it returned.

## Cause

The command's order counted under any list, also a later one. A plain `POST /vouch` needed no list at all.

## Fix

Each list has a number, which `crank vouch` draws anew at each run, and a vouch counts only while the list of that number stands. A vouch that names no list is refused with 400 and told what to send, since
nothing could tell it from a late one.

## Test

The story `nor_does_it_give_up_a_confirmed_request_under_a_later_list`, which was seen to fail with the comparison of the numbers taken out. `lost_disks::a_vouch_gives_up_no_replica_that_an_earlier_run_has_shown` demands the refusal.

## Cost

`POST .../list` and `POST .../vouch` need `?list=N`, and `as_listed` is gone. The peers' orders `List` and `VouchAsListed` carry that number, which changes the peer protocol.
If two operators run the command at once, the later list voids the other's vouch. A caller that sends both orders again has vouched again.

## Independent check

The change was read, and its two stories and the test with real nodes were run. Nothing was found. The command sends no vouch unless every replica that it reached has taken its list, so a late list cannot bring a vouch with it.
