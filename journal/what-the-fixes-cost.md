# What the fixes cost

Each [bug's file](bugs/README.md) has its own cost. This is their sum, against `72f2b53`. Nothing was tuned.

## Speed

Three alternating runs on one machine of 32 cores that ran nothing else, with three nodes. All three figures are given, in order. Both builds are `cargo xtask build --quick`, since the counts that
the full build optimises by are older than the fixes. So the figures are lower than those of [earlier-figures.md](earlier-figures.md), and only their ratios mean much. There were three such
comparisons: with `190d043`, which has most fixes of lost data and wrong answers, with `bb79001`, which also has those of work that stops, and with `6fe546c`, which lacks only the last few. Every answer was right in every run.

| `bench/run` | Figure | `72f2b53` | `190d043` | `72f2b53` again | `bb79001` | `72f2b53` again | `6fe546c` |
|---|---|---|---|---|---|---|---|
| `saturate-wide --seconds 10` | Thousands settled a second | 125, 136, 141 | 100, 109, 117 | 143, 146, 160 | 90, 93, 104 | 134, 135, 138 | 80, 82, 86 |
| | µs of CPU a settlement | 204, 194, 192 | 254, 249, 238 | 191, 184, 173 | 313, 306, 275 | 206, 201, 199 | 356, 356, 337 |
| `peak --seconds 15 --contracts 500000` | Thousands settled a second, of about 134 that are offered | 119, 138, 134 | 104, 103, 107 | 132, 135, 134 | 59, 78, 89 | 136, 134, 134 | 58, 62, 71 |
| | p99 in ms | 5,571, 2,056, 128 | 7,700, 8,258, 8,028 | 1,679, 115, 140 | 26,477, 15,794, 13,304 | 399, 112, 100 | 27,656, 22,413, 21,758 |
| `paced-reads --seconds 10`: busy firms are read as often as they trade | p99 of trades in ms | 22, 21, 13 | 29, 21, 21 | 13, 12, 11 | 29, 23, 22 | 48, 12, 12 | 24, 24, 32 |
| | p99 of reads in ms | 26, 25, 18 | 51, 34, 33 | 16, 17, 14 | 53, 38, 35 | 57, 15, 15 | 41, 40, 62 |

A settlement now takes about three quarters more CPU, and about two fifths fewer are made at saturation. This machine barely carried the peak of 150,000 requests a second before, and now falls far short of it.
In the worst run at that peak, 2,010 attempts were refused and 2,420 ended as `unknown`. We have not looked for which fixes cost the most. One likely cause is that
[the compiler's optimiser is off](bugs/slow-instructions-outlast-fuel.md).

## Availability

- While one of three replicas is [demoted](bugs/dead-plus-restart.md), the other two are both needed.
- If most replicas of a group restart together beside a dead one, they [wait for it](bugs/restored-voters-overlook-the-third.md), or for an empty node in its place. They did so before there were demotions too.
- A hot actor [does not split by itself](bugs/splits-during-outage.md) while any kernel is down.
- A request that is [like one that is stuck](bugs/requests-pile-up-behind-dead-kernel.md) behind a dead kernel is refused, even if it would have gone elsewhere.
- A method whose calls keep leaving [dead letters](bugs/late-letter-dropped-with-flood.md) is refused until an operator closes some.
- An old task that may have [moved a row](bugs/old-task-moves-a-row.md) holds its vat up until the new version says whether it has. So does one that would [drop a new field](bugs/old-task-carries-a-value.md), until that version allows it.
- While a kernel's history has a gap that nobody can fill, a node that has left its group is [removed only with `--force`](bugs/removal-forgets-last-copy.md).
- In a secure cluster, a replica of the control kernel [must reach a majority once](bugs/removed-node-poses-as-control-leader.md) before it hears a peer that has restarted.
- A branch's [room for assets](bugs/recount-too-large.md) lasts for its actor's life. Changes to further assets go to the home.
- Beside a flood of slow calls, a burst of its neighbours' calls [gets 429 sooner](bugs/overload-answers-nobody.md).
- A vouch, with or without a gap, [lists most requests that were in flight](bugs/answered-request-runs-again.md), for an operator to compare.
- A reopening after a large loss [waits while its peers search their histories](bugs/waiting-task-written-off.md), at about 64 MiB a second at most. Their checkpoints wait for each read.
- If two operators vouch at once, [the later list voids the other's vouch](bugs/late-vouch-loses-requests.md).
- A packet that acknowledges more than a new leader has released [waits for that leader's first batch](bugs/uncommitted-ack-hides-a-fork.md), and may have to be sent again. This was not measured.
- A principal that is alone has [calls refused once 256 MiB of their messages wait](bugs/messages-under-way-have-no-bound.md), and from 512 MiB its timers and sleeps that send are late, [at worst for ever](bugs/timer-waits-for-its-own-flood.md).
  If the kernel that refuses them goes down, they stay refused on all kernels until it is back or has been vouched for.
- A request that has had [the reserve](bugs/waking-request-keeps-the-reserve.md) for its hour, while another wanted it, goes without for twenty minutes.
- An old task that reads a row, does other work, and takes out a row with new fields after an await [pauses its vat](bugs/old-task-copies-then-removes.md), even if it would put that back.

## Fuel and size

These are the costs of the fixes that came with format 5. The runs above are older than all of them.

| Where | Cost |
|---|---|
| A `get` in TypeScript, outside a view | [9% more fuel](bugs/ts-digest-too-narrow.md) for a row of 20 bytes, 10% for 200 bytes, and 60% for a text of 10,000. A watched row takes 56 bytes more in a task |
| A TypeScript crank that ends in a wait | [11% more fuel](bugs/ts-change-behind-a-getter.md) with a small state, and 20% to 40% with a thousand objects or numbers in its fields |
| A getter that a waiting TypeScript task has stored | About 36,000 fuel in every later crank. A task with more than 2,000 fails |
| A TypeScript handler that stores its own value again after an await | It [asks for those rows again](bugs/ts-own-value-written-again.md) as it starts to wait, and they count towards its 4,000 |
| A Rust argument or reply whose first reading refuses something | [One more reading and the making of its schema](bugs/mixed-keys-unsendable.md) if it does not fit, and otherwise [one more scan](bugs/number-keys-drop-a-field.md). Neither was measured |
| Tidewater's module | [From 1.38 to 1.55 MB](bugs/plain-enum-variant-misread.md), and then [28 kB more](bugs/number-keys-drop-a-field.md) |
| Messages | [Four more bytes](bugs/reply-finds-another-call.md) in each call and reply, and [12 more](bugs/messages-under-way-have-no-bound.md) in a reply with a result. Beyond 16 MiB of backlog, each is read twice more |

More failures [stall](bugs/idle-undo-covers-next-call.md) where the pairing of an undo is a guess. Calls out of work from [before a restore](bugs/unsent-after-restore.md) count as effects even if they are turned down.
Followers' reads [lag behind a fence](bugs/follower-read-passes-fence.md). After [two kernels have lost](bugs/double-vouch-repeats-work.md) the same request's batches, its later messages are given up and listed.

## Formats and protocols

`FORMAT` went from 1 to 5, the peer protocol from 2 to 6, and the guest ABI from no number to 3. Data, exports, peers and modules of the old ones are refused, and there is no conversion.

| In format 2 | Changes |
|---|---|
| Batches | A checksum; keys and dates on commands; `SetQuotas` holds changes; the command `Restored` |
| A kernel's state | Messages name their module, origin and lineage. Tasks, undos, incidents, pauses, eras, calls out, the feed and pages of keys have new fields. Checkpoints have new sections |
| Streams | The frames `Pause`, `Resume`, `NotPaused` and `Roll`; a longer tally; `Loss` names its batch |
| Results | Fuel, hashes, the depth limit, when keys expire, and which deploys are refused |
| Guests | A mark of the version; the asks `Interlude`, `Revert` and `Name`; new keywords in schemas; three new forms of values; new maps and messages of the escrow |
| Disks and the shared store | Manifests, a replica's label, the `map` file with its incarnations, `store-id`, and blank tails |
| Peers | The handshake, the knock and the welcome; forwards with a date; fences of reads; testimonies; interventions with a deadline and a permit; the status of nodes and replicas |
| Trust | A certificate names its cluster. The auditor's file of keys has `groups` |
| HTTP | The code `overtaken`; the quota `result_bytes`; `holds` and `dropped` in incidents; a stream of events ends with `: end`; `short` in an export's report |
| Tidewater | `first_asks` takes the place of `second_asks` |

| In format 3 | Changes |
|---|---|
| Batches | A group's members name those that are demoted |
| A kernel's state | New sections for vats that rest, peers' quotas, jams and the messages last taken in. Origins, tasks, timers, incidents, eras and pages of keys have new fields |
| Streams | The frames `Limits`, `Jam` and `Taken`; a longer `Loss` and tally |
| Results | The order of cranks and alarms, the prices of loads and of floating point, which vats are parked, and which deploys are refused |
| Guests | The direction `Moved`, and the escrow's `probe` and `ready`. Every app must be built again |
| Disks and the shared store | The file `halt`, the folder `held-up`, and the standing `removing` in the map |
| Peers | Relayed messages; `Leaderless`; readings of clocks; referrals, verdicts and testimonies; `Deny` between archives; the status of nodes and replicas |
| HTTP | `stuck_streams` in `/v1/cluster`; the standing `removing`; `POST /v1/nodes/N/remove` takes a node that holds replicas |

| In format 4 | Changes |
|---|---|
| Batches | The joint step of a move names the demoted members |
| A kernel's state | Two new sections, for lanes that rest and for requests whose first cranks were costly. Tasks, eras, calls out, streams' positions, rests and the first runs of lost calls have new fields |
| Streams | The frames `Limits`, `Loss` and `Taken`; the tally and its question |
| Results | The order of cranks after a costly one, what a vouch writes off, which letters are kept, the fuel of writes and of old tasks, and which deploys are refused |
| Guests | ABI 3: the asks `Total` and `Totals` replace `ReadBranches`, `BranchResult` and `UnheardLoss`; the direction `Dropped`; new maps and messages of the escrow |
| Disks and the shared store | The files `stored` and `unchecked`; `former` members in the map. The folder `held-up` is gone |
| Peers | `Stored` between archives; the orders `List` and `VouchAsListed`; a verdict names the latest revocation; the status of nodes and replicas |
| HTTP | `former` in `/v1/cluster` |

| In format 5 | Changes |
|---|---|
| Batches | The packets in them, and so their hashes |
| A kernel's state | Calls, replies, open calls and repairs have a stamp. An incident has a lineage, a count for each call that repairs it and a mark for a timer. An origin has the mark of a restore, a call out says whether it may be a repeat, a task's undos note their guesses, a timer's number names its part, and a repair has a hash of its command. A reply with a result names its account. The head's favour, a task's taken rows, the limits that peers have told and the record of eras have new fields |
| Streams | The same messages; two more pairs of lists in `Limits`; a tally of up to about 90 KiB more; two new packets, which ask for a search of history and answer it; the requests that may come again, in a tally; a reply for a repair that failed at once |
| Results | What a vouch lists and writes off, which calls are refused and which timers put off for a backlog, who has the reserve, which undos follow a failed deposit or a guess, which writes are effects, and which old tasks are held back |
| Guests | Still ABI 3. The SDKs' fixes reach an app when it is built again, and the schemas of Rust's checked types and untagged enums may then differ |
| Disks and the shared store | Nothing but the format's number, and the batches and state that they hold |
| Peers | Protocol 6: the orders `List` and `VouchAsListed` carry a list's number, listed incidents and calls out have their new fields, and a list of apps has the other releases' types |
| HTTP | `POST .../list` and `POST .../vouch` need `?list=N`, and `as_listed` is gone. An empty key is refused |

## With the exact rules and the sandbox's optimiser

Three alternating runs of `bench/run saturate-wide --seconds 12`, on quick builds and 32 cores. The host was noisy in the first and third pair. Every answer was right.

| | `c45a34cd` | `55f173b9` |
|---|---|---|
| Thousands settled a second | 65, 78, 67 | 62, 92, 82 |
| µs of CPU a settlement | 410, 357, 380 | 340, 295, 317 |

One run of the full `cargo xtask build` settled 87,000 a second at 323 µs, which is no better than the quick one. Its profile is still that of `72f2b53`.

## With the third rules

Three alternating runs of `bench/run half-clearing`, on quick builds and 32 cores that ran nothing else. Every answer was right. By the medians, 10% fewer are settled, each takes 13% more CPU, and the p99 is 5% longer.
Half of saturation is of each run's own.

| | `96095e44` | `e5ea58e7` |
|---|---|---|
| Thousands settled a second, at saturation | 140, 141, 139 | 122, 133, 126 |
| µs of CPU a settlement, at saturation | 174, 172, 175 | 200, 184, 196 |
| p99 in ms, at half of saturation | 25.6, 26.8, 27.3 | 26.5, 28.2, 28.5 |

### What changed in formats, rules and protocols

`FORMAT`, `PROTOCOL` and the guest's `VERSION` keep their numbers.

| In | What is new |
|---|---|
| The rules | Version 3, whose switches are listed in `kernel/src/api/rules.rs` |
| Checkpoints, under those rules | Sections 64, 65, 120 to 123, 140 to 143, 150, 151, 160 and 165 |
| Batches and streams, under those rules | The command `Restrain`, the frame `Ceiling`, the escrow's `Mend`, and more notes in replies |
| What a guest asks | `UndoIfChanged` and `UndoInDoubt`, only after a probe |
| The shared store | `nodes/N`, `reopened`, `superseded` and `snapshots/` |
| Exports | `has_gaps` in the index, and `snapshots/` |
| The auditor's keys file | `replaced` |

### An earlier comparison

Three alternating runs of `bench/run half-clearing`, on quick builds and 32 cores that ran nothing else. Every answer was right.
The host took time from the machine in all but the third pair, so that pair says most: 2% fewer settlements, 8% more CPU for each, and the same p99.

| | `96095e44` | `612b4e77` |
|---|---|---|
| Thousands settled a second, at saturation | 104, 74, 120 | 64, 71, 118 |
| µs of CPU a settlement, at saturation | 198, 215, 186 | 254, 247, 201 |
| p99 in ms, at half of saturation | 35, 57, 28 | 87, 46, 29 |
| Seconds for which its cores waited for the host | 129, 364, 34 | 384, 229, 4 |
