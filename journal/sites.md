# Sites

## The problem

The core outlived a data centre, but little else did. Spread was only a preference, so three of five replicas could share a site in silence. Nothing healed afterwards, since a site is more than the share of nodes that counts as an outage.
One restart a second later shut a third of the kernels. Leaders ignored sites, and a trade took 86 ms at p50 over round trips of 10 to 30 ms.

## The roofline

A commit that outlasts a site waits for one round trip, R. Nothing leaves a kernel before its gate, so a trade costs R for each batch on its way: one, three or five. Each hop between leaders in different sites adds R/2, and so does each way to a client elsewhere.
With all leaders and the client in one site, the floor is R, 3R or 5R.

## What was chosen

| Question | Chosen | Not chosen |
|---|---|---|
| How to keep a site from a majority | One table of seats for all kernels of a size, from the policy and the active nodes | A cap for each site, with the rest left to load. It fills three equal sites evenly, but "which site may be lost" then differs by kernel, and the leaders' site is not sure of two seats |
| When the table changes | Only by an order | When a site is down. A cut link would then make a majority in one site, with nobody told |
| Who has the majority of two sites | The larger, or else not the leaders' | The leaders'. Commits would be local, and a second loss would take confirmed requests with it |
| Where leaders go by default | All in one site | Spread, which adds R/2 to two hops of three |
| Where the map keeps it | The site inside the zone's string; the policy and the standbys in notes | New fields. Maps and registries of format 6 would need mirror types |
| Standbys in the map | A list of their own | Among the wanted, told apart by their site. A dozen places take the wanted for the voters, among them the check of signatures and of old maps |
| The bound on the lag | In the log, as part of the aim | In the placement. A leader that had not heard of it would release |
| Its default | 0 | None, which loses confirmed requests unless somebody has read the manual |
| A restart beside a dead site | The one command gives up the site's disks, before it asks the control kernel | By itself. [No protocol can](bugs/k116-kernel-waits-for-a-dead-node.md) |

The bound does not apply to the control kernel. If it did, the order that lifts it could not commit.

## Standbys as a second group

Standbys first had a planner of their own, and it lacked most of what the voters' had learnt: keeping the old replica until the new one is ready, giving up a copy that hangs, repairs, `crank move`. It is deleted.
The steward now takes every step once for each `Role`, under one ration. Two things differ. No step of the log says that a standby has caught up, so its own word counts. And a kernel that lacks most of its standbys is mended outside the ration.

| While a standby is replaced, the bound counts | |
|---|---|
| Most of all four | With one down, the kernel waits for the newcomer's copy. That was the bug in another form |
| Most of the old three, by a list of learners in the log | Exact, but it changes what batches hold |
| **Any two** | Chosen. A promotion hears every node that is left, so no quorums need overlap, and only the number of copies matters |

A kernel that grows from three replicas to five while a standby is down still waits for a copy, since it then needs three.

## Times

A leader takes the youngest echo of its clock in two seconds as the round trip to a follower, so queues do not count. It needed no new message, and one byte in the release notice.

- **Elections.** Turns are 1.25 R apart if that is over 33 ms. In the simulator every loss of the leader's site then took one election, at 1 to 100 ms. What this gains by itself was not measured.
- **A follower's word trails.** Where the majority is near, as with standbys, a leader cuts a batch every 2 ms, and a distant follower's report is 50 to 100 batches old. The limits of 16 batches for a successor and 64 for a promotion
  would then never be met under load. Both now grow by a batch for each millisecond of R. This was found by reading.
- **The close** may hold requests for twelve round trips. One close at 100 ms under load succeeded.
- **Batches in flight and fences were left alone.** The first guess was that twelve batches of 8 ms fill up at 96 ms. They do, but each release makes room for the next, so the wait grows only by what R exceeds that: a commit took about 111 ms at 100, and 83 at 70.
  A fence's lease already follows what the last pass needed. Reads of split actors over distant leaders were not measured.

## Figures

All are from a debug build on a machine that others kept at a load of 50 or more: four kernels, 2,000 requests a second, one run each. They show that it works, and no more.

| Row | R | Result | Target |
|---|---|---|---|
| A trade's p50; p99 | 70 | 249; 430 ms | 106; 285. **Missed** |
| The leaders' site is cut off; loses power | 70 | No answer for 706; 743 ms | 1,500 |
| Another site, or one link | 70 | 71 to 106 ms, and no node left `/readyz/traffic` | The same |
| The site is lost, a node restarts, and the command follows at once (10,000 contracts) | 30 | No answer for 2.0 s; full strength in 16 s | Five minutes, with 2,000,000 |
| A switch, at a bound of 0; of 500 ms | 70 | A pause of 440; 274 ms | 2 s |
| A promotion, likewise | 70 | Serving after 12.8; 11.4 s. At 0 the generator found nothing lost | 60 s |

## What the random stories found

`no_story_gives_a_site_half_of_any_group_even_for_one_step` found two ways to a majority that reading had not. A kernel that was told to grow, but first had to leave a draining node, took a seat of its future size.
And the removal of a node that held nothing skipped the check that a drain has, so that its site could no longer fill its seats.

An independent check found that one cut link made a serving site look dead, and let `crank sites lost` give up the leaders' site. A survey now asks a silent site again through a third,
and a node that does not reach most of the control kernel refuses the order.

## What stands in the way

**The waits are the protocol's three and five commits, at 13 ms over R each.** The targets assume that most trades take one batch and none takes five. At this rate no firm splits, so most take three.
Firms split by load, and distance does not count. Splitting the busier firms sooner when R is large would lower the median. The p99 needs the trade on three kernels to ask both firms at once.
Sending packets ahead of the gate would make every trade about one R, but an ordinary failover would then roll other kernels back.

- The Go and Java clients do not know sites. The Python and TypeScript ones do not return to their own site until the other's node fails.
- Carriers measure their own round trips (`replica/carriers.rs`), and should use the group's.
- "Standby" also names the followers that a busy leader lets run late. Those should get another name.
