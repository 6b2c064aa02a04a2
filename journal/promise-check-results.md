# Results of the independent check

## With format 8

All 24 clusters ran one at a time, on five cores of a crowded machine, each with a seed of its own and its disks on a tmpfs. That took about 45 minutes. Their records were judged together: **90 passed, 0 failed,** and all 241 lies were caught.
The programs were a release build of `ebe0c4f3`, but for `paired`, which had an unoptimised build of `959cd12f`. That is not one full run, in which clusters compete for the machine.

- `paired` first failed `sinks`, through [a mistake of the new rule](scribes.md#a-wrong-guess). No other cluster failed or stopped early, and the scenes of recovery needed no change.
- `aged` asked for a build with earlier rules, which format 8 does not have. It is now founded by the program of format 7, and converted by `crank upgrade`. So nothing here switches rules, takes a node back to an earlier build, or mixes two builds.
- On `959cd12f`, the quick run's four clusters passed its 47 rules, and no rule objected to `serial`, `redone` or `sited`.

## Before format 8

[The last runs](#with-the-third-rules) are below. These are three earlier full runs, each made once with a release build, by someone who wrote none of the code. No rule in them saw a wrong answer or lost data.

| Commit | Seed | Load | Result | Why |
|---|---|---|---|---|
| `3a9ff9e5` | 968348 | 120 to 390 | **56 passed, 10 failed** | Five of the 13 clusters [stopped early](#the-run-on-3a9ff9e5). Each reached its end later, at a lower load |
| `b6ab516` | 991386 | 50 to 200 | **62 passed, 2 failed**: `detours` and `recovers`, in 419 s | Ten clusters ran to their end. In `beset` the check [asked a leader to hand over across a cut link](checking-the-promises.md#the-run-on-b6ab516). With that mended, `beset` alone ran to its end, and no rule objected to its record |
| `f9b989a` | 496310 | 100 to 250 | **51 passed, 13 failed** | Five clusters stopped early, through [a bug, a mistake of the check and a busy machine](checking-the-promises.md#the-run-on-f9b989a). A second bug failed `shape`. Both are fixed |

[promise-verdicts.md](promise-verdicts.md) has the counts of evidence from `b6ab516`.

## With the third rules

Each run was made once, with a release build and the clusters' disks on a tmpfs, by someone who wrote none of the code. No rule saw a wrong result or lost data.

| Commit | Seed | Load | Result | Why |
|---|---|---|---|---|
| `349367e3` | 113038 | 450 to 570 | **Abandoned** after five minutes, and not judged | It ran beside the next one, and both starved. `secure` had already stuck behind its proxy |
| `349367e3` | 667785 | Up to 570 | **65 passed, 19 failed** | Eight of the 20 clusters stopped early, as below |
| `93b02cb8` | 14571 | 140 to 460 | **81 passed, 3 failed**, in 839 s | `shape`: a node that had got SIGTERM gave four 202s before the time limit, which is an open bug. `recovers` and `large-floods`: a restarted node of `bereft` lacked ten batches of history after two minutes. They came within three seconds more |

| Cluster, with seed 667785 | Why it stopped |
|---|---|
| `roomy`, `secure`, `meddled`, `besieged`, `beset` | Nodes did not meet after restarts, while probes through the check's proxies took up to 28 to 79 s. That fits [starved nodes](bugs/k54-starved-nodes-do-not-meet.md) |
| `spread` | A wiped node was still fetching its history after two minutes, steadily |
| `hard` | Only 108 of 250 costly notices had come after two minutes, steadily and in order |
| `mixed` | A mistake of the check: it waited for a node's other replicas to serve, and a move had left it none |

Their waits failed `recovers`, `moves`, `upgrades`, `commands-once`, `rollbacks`, `dead-machines`, `bad-disks`, `costly-floods` and `halts`. `events` and `judge` lacked their later records.
`store`, `tokens`, `pauses`, `key-rules`, `tidewater`, `http`, `outages` and `true-status` were never exercised. So `349367e3` has had no run in which every cluster reached its end.

## The run on 3a9ff9e5

It was an independent check, and the first with `bereft` and `forked`. The machine was overloaded throughout. These clusters stopped early, which explains all ten failures:

| Cluster | What | Run again, with the same programs, seed and limits |
|---|---|---|
| `roomy` | After a kill of all nodes, two were still loading their checkpoints two minutes later | It reached its end |
| `secure` | `crank repair` was refused, since the order had reached its node too late. The check gives it only once | It reached its end |
| `forked` | `crank vouch` had listed only one replica, so the vouch lapsed. The command said so when the check's two minutes were over | It reached its end |
| `beset`, `meddled` | Nodes stopped meeting through the check's proxies. That of `beset` had 13,000 threads, and ran out of files | **Both stopped again in the same faults**, at a load of about 200. They reached their ends in a third run, at 40 to 180 |

Those two have TLS, and the proxies of `beset` need a whole core even when they keep up. With a firewall in place of the proxies, such a cluster went on while a node's links flapped, with 55 new connections a second.
So the proxies are the likely cause. That the system has no part in it is not shown.

The 13 records that reached their ends were also judged together, which is not a full run. All 66 rules passed, with this much evidence:

`saved` 83,107, `all-or-nothing` 8,958, `refused` 28,104, `one-answer` 29,226, `right-answer` 83,087, `numbers` 40, `one-hash` 134,653, `real-time` 169,189, `replay` 57, `signed` 35, `store` 3, `own-hashes` 1,974, `notices` 10,993, `delayed` 32, `incidents` 124, `events` 14,579, `calls-out` 3,892, `committed-reads` 91,879, `fresh-reads` 70,343,
`named-batch` 69,790, `no-majority` 867, `no-agreement` 137, `halts` 159, `only-diverged` 2,419, `repair` 66, `bad-disks` 534, `damage` 93, `lost-disks` 218, `failed-sync` 6,
`moves` 218, `heals` 42, `upgrades` 60, `tokens` 21, `pauses` 4, `clocks` 2,163, `goes-on` 316, `recovers` 2,044, `stays-up` 866, `at-rest` 15, `no-silence` 73,301, `shape` 223,734, `load` 85, `key-rules` 35, `tidewater` 36, `http` 26, `commands` 50, `sagas` 10,347, `typescript` 10,091, `short-keys` 3,404, `late-copies` 32, `split-books` 33,696,
`split-reads` 3,654, `frozen-firms` 41, `commands-once` 273, `rollbacks` 25, `replaced` 20, `full-disks` 181, `costly-floods` 10, `vouches` 8,524, `losses` 1,053, `large-floods` 1,081, `dead-machines` 409, `detours` 347, `outages` 15, `true-status` 4, `judge` 159.

The storm held in eight forms: plain, with keys that expire, disks that fill, two vouches, a restore, an outside server that comes and goes, deploys that are not repeated, and 12 kernels.
It also held with wipes, drains, divergences and panics.

Scripts that are not in this repository tried B17, B19, D88, D107, D110 and D118. Another sent about 7,800 requests through 21 losses of a group's disks, most of them with megabytes in the lost batches.
They found three bugs that no rule here sees:

| Reproduction | Breaks | What |
|---|---|---|
| `double-vouch-repeats-work` | D84, and with it B6 and D6 | Two kernels lost the batches in which a request had passed through both to a third, which had forgotten that. The third made its step twice |
| `double-vouch-stalls-new-work` | D84, and with it B6 and D111 | After such a loss, one of the two gave up as many new messages from the other as it had lost. New trades stalled, 40 s after the vouch |
| `given-up-history-erased-at-a-move` | D118 | A replica that moved away after a vouch deleted the segments beyond its checkpoint |

## Before the hard cases

[The journal](checking-the-promises.md) has the other runs since the hard cases were added. The last full runs before that, with trades of five deliveries, were made once each by someone who wrote none of the code. The check then split no firm: [chaos](chaos.md#split-firms) did.

| Commit | Seed | Took | Result | Evidence for `saved`, `committed-reads`, `lost-disks` |
|---|---|---|---|---|
| `0465ac0`, release build | 288002 | 282 s | 47 passed, 0 failed | 31,394; 27,252; 232 |
| `9ae1272`, dev build, after one more fix | 788052 | 396 s | 47 passed, 0 failed | 41,853; 37,768; 215 |
| `0e28572`, release build | 20687 | 280 s | **39 passed, 8 failed**: two clusters did not start, since they were given a flag that is gone | 21,698; 20,993; 169 |
| The same, with [a new fault](replaced-tests-early.md#followers-that-carry-packets) for that flag | 20687 | 308 s | **40 passed, 7 failed**: [a stream stopped](bugs.md) across a closed link, which ended those two clusters | 34,031; 35,759; 228 |
| `7705e80`, release build, with that fixed | 20687 | 227 s | 47 passed, 0 failed | 28,314; 27,129; 214 |

The rest of this page is from before that protocol. Its last full run was on `29fc80d` with the dev profile: 47 passed, 0 failed.

Commit `93980b3`, in the `dev` profile, on one shared and busy machine: one full run, seed 896552, in 230 s. It ended with `47 passed, 0 failed`.
**No run has seen a wrong answer or lost data.**

| Rule | Verdict | Evidence |
|---|---|---|
| `saved` | pass | 26,807 |
| `all-or-nothing` | pass | 3,162 |
| `refused` | pass | 3,275 |
| `one-answer` | pass | 10,337 |
| `right-answer` | pass | 26,787 |
| `numbers` | pass | 40 |
| `one-hash` | pass | 24,700 |
| `real-time` | pass | 41,691 |
| `replay` | pass | 40 |
| `signed` | pass | 19 |
| `store` | pass | 3 |
| `own-hashes` | pass | 1,974 |
| `notices` | pass | 4,171 |
| `delayed` | pass | 37 |
| `incidents` | pass | 86 |
| `events` | pass | 4,125 |
| `calls-out` | pass | 1,047 |
| `committed-reads` | pass | 25,901 |
| `fresh-reads` | pass | 17,817 |
| `named-batch` | pass | 25,901 |
| `no-majority` | pass | 658 |
| `no-agreement` | pass | 145 |
| `halts` | pass | 144 |
| `only-diverged` | pass | 283 |
| `repair` | pass | 66 |
| `bad-disks` | pass | 508 |
| `damage` | pass | 93 |
| `lost-disks` | pass | 213 |
| `failed-sync` | pass | 6 |
| `moves` | pass | 161 |
| `heals` | pass | 42 |
| `upgrades` | pass | 60 |
| `tokens` | pass | 21 |
| `pauses` | pass | 4 |
| `clocks` | pass | 661 |
| `goes-on` | pass | 156 |
| `recovers` | pass | 1,231 |
| `stays-up` | pass | 502 |
| `at-rest` | pass | 7 |
| `no-silence` | pass | 3,165 |
| `shape` | pass | 70,842 |
| `load` | pass | 39 |
| `key-rules` | pass | 35 |
| `tidewater` | pass | 34 |
| `http` | pass | 25 |
| `commands` | pass | 18 |
| `judge` | pass | 113 |

## Earlier runs

| Run | Result | Why |
|---|---|---|
| `bd0a6ff`, full, seed 663779 | 47 passed | Three fixes followed it, so the run was repeated |
| `a8172d2`, full, seed 486552; and two quick runs shortly before it | 47 passed, each | One quick run was at a load of 260 |
| The first drafts of the wider check, quick and full | **Failed** `heals`, and so `recovers`, `events` and `store` | The check's own mistake: on five nodes it waited for the control plane's five replicas to be healed too, and they have nowhere to go. It now waits for that only once the dead node is back |
| `299d05e`, full, seed 812853, release build | 37 passed | The last run of the check as first written |
| `d95bf2a`, full, seed 372580 | **36 passed, 1 failed** | `judge`: a forged stale read had `min_batch`, and so was no lie. The forgery was [corrected](replaced-tests-early.md), and is caught in the same records. The next run followed that, and a fix to clocks |
| `0387a6e`, quick | 37 passed | |
| `9d5051f`, full and quick | 36 passed, each | Findings 2 and 3 were still there, and not met or not fatal |
| Before that: full, seed 1 | **31 passed, 5 failed** | Findings 2 and 3 failed `only-diverged` and `damage`. They ended two clusters early, which failed `recovers` and left `lost-disks`, and so its forgery, unexercised |
| Full, seed 2 | **35 passed, 1 failed** | `damage`: a segment came back in other bytes than it had. See finding 4 |
| Quick; and on two cores | 36 passed, each | On two cores it took two minutes |

A few more were abandoned for mistakes in the check itself: faults or probes that did not take.

## Findings

| | Found | Now |
|---|---|---|
| 1 | A repeated 202 named a later batch than the first | **Fixed**, within [limits](../docs/guide/http.md#calls-and-reads): not after a restart or 10,000 batches. `key-rules` repeats two calls five times each, with other batches between |
| 2 | A halt that was repaired came back with a log that was cut short | **Fixed**, where the disk has a checkpoint beyond that log. `forget_a_repair` does this on every cluster |
| 3 | The scrub took about one segment a second, and a repair took 87 s or more | **Fixed.** The longest wait for any of 18 spoilt segments was 18 s |
| 4 | Replicas' copies of a segment differ, in whether they hold a root | **[Documented](../docs/internals/storage.md)**, and still so: 6 of 1,737 segments differed, each only in that way. `damage` accepts such a copy from a peer, and no other |
