# Verdicts on the first list of promises

These were last revised before `222e0743`. [PROMISES.md](../checks/promises/PROMISES.md) is today's list.

This is all that the project's brief and its documents promised at commit `72f2b53`, in one checkable sentence each. Figures of speed are left out.
**Rows may be added, and are never removed, weakened or renumbered.** Sources without a folder name pages and sections of `docs/` as they were at `222e0743`. Each promise is meant to hold while machines crash, pause,
restart or are cut off.

- **Checked from outside by** names what judges the promise from a record of real processes. **P** is a rule of [this check](../checks/promises/README.md), and **C** a check of `chaos`.
  **The storm** is an independent script that is not in this repository: it sends sagas, floods, timers, remedies and deploys under faults. "Nothing" means that no record
  is judged for that promise, though a unit test or the simulator may cover it.
- **At `72f2b53`** is the verdict when the list was made. Most of its counts are from 19 runs of the storm, with about 75,000 requests and 250 faults on one machine.
- **Latest verdict** says how it is known.
  - **Broken** names the reproductions that are still open. Each is among [the known issues](../docs/limits.md#known-issues).
  - **Fixed** names those that have a file in [journal/bugs](bugs), with a test. That is the word of the file, which says whether the test was seen to fail and who tried to break the fix.
  - **Held** names the rules that passed in the full run on `b6ab516`, each with its count of evidence. It means only that the run did not break the promise, as far as the fourth column says that it tries it.
    `recovers` and `detours` each failed there, by [one mistake of the check](checking-the-promises.md#the-run-on-b6ab516), and are named for the rest of their evidence. Fixes that came later were not in that run.
    **The storm** is named if its runs passed on `bb79001`, which is much older. `chaos` was not run for this list.
  - **Tried once** gives what a script that is not in this repository saw on `f9b989a`, with real processes. It saw nothing wrong, unless it says so.
  - **Tried on** gives the same for a later commit. The rules ran on `3a9ff9e5` too, and [promise-check-results.md](promise-check-results.md#the-run-on-3a9ff9e5) has their counts and the three bugs that scripts found beside them.

Of the 142 promises, eight are broken now: B7, D21, D23, D34, D64, D84, D105 and D115. Others hold only within [what no fix can reach](../docs/limits.md#what-no-fix-can-reach).

[The journal](checking-the-promises.md) lists the runs, and [promise-check-results.md](promise-check-results.md) has the last ones.

## The promises

### The brief

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| B1 | A request counts as saved only after a majority of its kernel's replicas has committed the batch that holds it. | brief, promise 1 | P `saved`, `no-majority`, `bad-disks` (not that it is synced: that takes real power loss); the storm | held: 48,020 confirmed requests are all in the final state. Syncs were not checked | Held: `saved` 40,857, `no-majority` 1,001, `bad-disks` 483, the storm |
| B2 | No saved request is ever lost, whichever machines crash, pause, restart or are cut off. | brief, promise 1 | P `saved`, `sagas`, `split-books`, `full-disks`; C "saved is never lost"; the storm | **Broken**. Otherwise held: the same 48,020, and 18,262 more while every disk was replaced in turn 17 times | Fixed: `first-value-forgotten`, `idle-write-taken-for-torn`, `old-task-carries-a-value`, `old-task-moves-a-row`, `old-task-swaps-rows`, `old-task-wipes-new-field`, `read-error-cuts-log`, `referral-proves-a-loss`, `replaced-disk-hides-a-loss`, `sound-log-called-damaged`, `ts-record-keys-lost`, `ts-stale-copy-handed-on`, `ts-stale-copy-smuggled`, `ts-stale-write-wins`, `two-machines-one-node`, `upgrade-forgets-setting`, `vouch-founds-empty-kernel`, `vouch-ignores-learner`. Otherwise held: `saved` 40,857, `sagas` 7,560, `split-books` 25,201, `full-disks` 127, the storm |
| B3 | A request that fails leaves none of its effects in place. | brief, promise 1 | P `all-or-nothing`, `refused`, `sagas`, `typescript`; the storm | **Broken**. Otherwise held for 19,224 failed requests whose effects each had an undo | Fixed: `rust-error-keeps-writes`, `undo-overtakes-slow-message`, `undo-taken-for-wrong-call`. Held: `all-or-nothing` 4,590, `refused` 13,760, `sagas` 7,560, `typescript` 7,814, the storm |
| B4 | All deliveries of a kernel fall into one committed order. | brief, promise 2 | P `one-hash`, `real-time`; C "linearizability"; the storm | **Broken**. Otherwise held: 112,586 receipts, one hash for each batch | Fixed: `two-machines-one-node`, `vouch-splits-brain`. Held: `one-hash` 65,989, `real-time` 107,090, the storm |
| B5 | A replay of that order gives the same outputs and state hashes, byte for byte, on every replica and for an auditor. | brief, promise 2 and first paragraph | P `replay`, `own-hashes`; C "replay", "one hash a batch"; the storm | **Broken**. Otherwise held: 19 histories replayed, and bore out 114,294 receipts | Fixed: `listing-order-splits-replicas`, `flipped-bit-poisons-history`, `old-format-not-refused`, `pause-while-reopened-splits-replicas`. Held: `replay` 62, `own-hashes` 1,974, the storm |
| B6 | A message from one vat to another is delivered exactly once, on one kernel or across two. | brief, promise 3 | P `notices`; C "order and count of notices"; the storm | **Broken**. Otherwise held: 3.5 million numbered messages under faults, and 21 million more in single floods with kills | Fixed: `dead-letter-pushed-out`, `double-vouch-repeats-work`, `double-vouch-stalls-new-work`. Held: `notices` 6,040, the storm |
| B7 | Messages from one vat to another are delivered in the order in which they were sent. | brief, promise 3 | P `notices`; C "order and count of notices"; the storm | held: the same messages, none out of order | **Broken**: `ts-await-is-overtaken` (only in a TypeScript list that mixes bare calls with helpers). Otherwise held: `notices` 6,040, the storm |
| B8 | Every read says which committed batch it reflects. | brief, promise 4 | P `named-batch` (whole actors), `split-reads`; C "reads fit their batches" | **Broken**. Not checked for whole actors | Fixed: `balance-never-had`. Held: `named-batch` 37,959, `split-reads` 8,468 |
| B9 | No read shows state that is not committed. | brief, promise 4 | P `committed-reads`; C "refused means absent"; the storm | held: 45,149 reads just after an answer agreed with it and with the final state. A weak test | Held: `committed-reads` 51,568, the storm |
| B10 | A kernel that has no majority turns new input away. | brief, promise 5 | P `no-majority`; C "refusal without a majority" | held: 359 refusals in 6 outages, none with an effect | Held: `no-majority` 1,001 |
| B11 | Messages for a kernel that cannot be reached wait, and then arrive complete and in order. | brief, promise 5 | P `delayed`; the storm | held: 4,231 chains and 4,357 floods through kills and cuts | Held: `delayed` 40, the storm |
| B12 | A replica whose state hash differs stops, is reported, and no client is ever served from it. | brief, promise 5 | P `halts`, `only-diverged`; C "diverged replicas halt"; the storm | **Broken**. Otherwise held: 5 halts were reported, and no answer was wrong | Fixed: `halt-lost-with-log`. Held: `halts` 159, `only-diverged` 761, the storm |
| B13 | Results never depend on timing: a kernel runs one delivery at a time from a queue of its own, and its vats are isolated from each other. | brief, first two paragraphs | P `one-hash`, `replay`; the storm | held, as B4 and B5 | Held: `one-hash` 65,989, `replay` 62, the storm |
| B14 | An actor with 500,000 messages queued does not make the other actors of its kernel wait for seconds. | brief, first failure at scale | P `costly-floods` (400 costly messages beside 20,000 calls; it counts, and judges no time); benchmarks time it, without faults | **Broken**. Otherwise held for cheap messages (2 floods of 500,000 with kills; neighbours waited under 0.1 s outside the kills) | Fixed: `calls-to-hot-actor-fill-the-queue`, `first-cranks-starve-neighbours`, `hot-actor-starves-neighbours`, `timers-starve-neighbours`, `views-stop-a-kernel`. Held: `costly-floods` 10 |
| B15 | A chain of replies through 12 kernels does not cost a long batch interval at each hop. | brief, second failure at scale | nothing (`tidewater relay` times it, without faults); the storm with `--kernels 12` (answers only) | not timed. 566 chains through 12 kernels ended rightly while leaders were killed, paused and cut off | Held: the storm |
| B16 | When a sender's leader changes and thousands of messages are sent again, none is applied twice. | brief, second failure at scale | P `notices`; C "order and count of notices" (small floods, a few kernels); the storm | held: as B6, with about 250 faults | Held: `notices` 6,040, the storm |
| B17 | A vat with 20 million deliveries behind it is back soon after a restart, because snapshots are kept. | brief, third failure at scale | nothing (`bench/run long-history` times it) | held: with 20 million deliveries behind it, ready 0.7 to 1.1 s after 2 restarts of all nodes and 1 wipe | Tried on `3a9ff9e5`: after 20 million deliveries, it answered within 3.1 s of two kills of all nodes and one wipe, at a load of about 150 |
| B18 | An actor that reads a clock or a random source cannot make its replicas drift apart unnoticed. | brief, third failure at scale | P `clocks` (time); nothing for chance; the storm | held: 11,108 answers with `now` and `random` replayed alike; 1 module that imports a clock was refused | Held: `clocks` 959, the storm |
| B19 | The system carries 2 million contracts and 30,000 firms on 64 kernels and about 320 machines, at its peak load. | brief, first paragraph | nothing (benchmarks; README admits a miss) | not checked | Tried on `3a9ff9e5`: 2 million contracts and 30,000 firms on 64 kernels, but six nodes and 2,000 requests a second. All 119,566 answers through 11 faults were right. The machines and the peak load were not tried |

### Requests, answers and keys

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D1 | An answer of 200 or 202 means that the request is saved. | guarantees.md 1 | P `saved`; C "saved is never lost"; the storm | held, as B1 | Held: `saved` 40,857, the storm |
| D2 | An attempt that is answered `refused` has no effect, then or later. | guarantees.md 1; http.md Errors; node.md The door | P `refused`, `sagas`, `commands-once`; C "refused means absent"; the storm | **Broken**. Otherwise held for calls: 5,576 that were only ever refused (pauses, backlogs, full disks, outages) had no effect | Fixed: `failed-vouch-stops-kernel`, `rules-refused-with-an-effect`. Held: `refused` 13,760, `sagas` 7,560, `commands-once` 121, the storm |
| D3 | An answer of `failed` means that the call left no effect, or that each effect was undone before the answer. | guarantees.md 1; kernel.md Cranks and tasks | P `numbers`, `sagas`, `typescript`; the storm | **Broken**. Otherwise held: 19,224, of which 13,890 were also read at once | Fixed: `idle-undo-covers-next-call`, `message-hides-early-undo`, `early-undo-at-split-actor`, `undo-sent-for-refused-change`, `rust-error-keeps-writes`, `undo-overtakes-slow-message`, `undo-taken-for-wrong-call`. Held: `numbers` 40, `sagas` 7,560, `typescript` 7,814, the storm |
| D4 | A call that fails with an effect that is not undone is answered `stalled`, and is listed until an operator closes it. | guarantees.md 1; incidents.md Stalled tasks | the storm | held: 1,793 stalled calls, each mended and closed | Held: the storm |
| D5 | After `unknown`, sending the call again under its key is safe and gives its one outcome. | guarantees.md 1; http.md Errors | P `one-answer`, `short-keys`, `late-copies`; C "one answer a key"; the storm | **Broken**. Otherwise held under short faults, as D6 | Fixed: `paused-node-applies-twice`. Held: `one-answer` 15,689, `short-keys` 3,182, `late-copies` 32, the storm |
| D6 | A key has one effect and one answer (result, request, batch and hash), on every node and after any restart. | guarantees.md 1; http.md Keys | P `one-answer`, `short-keys`, `late-copies`; C "one answer a key"; the storm | **Broken**. Otherwise held under short faults: 29,467 repeated answers were equal | Fixed: `empty-key-joins-calls`, `paused-node-applies-twice`, `pipelined-trade-settles-twice`, `unread-stream-applies-twice`. Held: `one-answer` 15,689, `short-keys` 3,182, `late-copies` 32, the storm |
| D7 | A key is remembered for the whole window after its outcome, and for as long as its call runs. | guarantees.md 1, Limits; kernel.md Requests and keys | P `short-keys`; the storm with `--window` | held in the first half of the window: 3,790 repeated answers with windows of 14 and 16 s; 2 calls that ran for longer than the window | Held: `short-keys` 3,182, the storm |
| D8 | A UUIDv7 key that is too old to be remembered is refused, and never runs a second time. | http.md Keys | P `key-rules` (a made-up old key); nothing for a key that really expires; the storm with `--window` | held: 269 such keys were refused, and none ran twice | Held: `key-rules` 35, the storm |
| D9 | A copy of a call that is held up inside the cluster never runs after its key is forgotten, and a repeat sent within half the window is always safe. | guarantees.md 1, Limits; node.md The door | P `late-copies`, `short-keys`; the storm with `--window` | **Broken**. Otherwise held for copies in paused vats | Fixed: `paused-node-applies-twice`, `pipelined-trade-settles-twice`, `timely-repeat-runs-twice`, `unread-stream-applies-twice`. Held: `late-copies` 32, `short-keys` 3,182, the storm |
| D10 | The same key with another method or argument gets 409; spacing and the order of members do not matter. | http.md Keys | P `key-rules`; C "one answer a key" | held: 2 conflicts | Held: `key-rules` 35 |
| D11 | A refusal leaves its key unspent, and a repeat of a known key is never refused for load. | kernel.md Requests and keys | P `key-rules` (unspent); nothing for load; the storm | **Untrue** in its second half, harmlessly: 127 repeats got 429 (those whose reason was kept, from a full node or leader). The first half held | No fix can reach its second half (`repeat-refused-for-load`): a full node or leader refuses repeats too, as the documents now say. The kernel refuses none. Otherwise held: `key-rules` 35, the storm |
| D12 | `GET /v1/requests/ID` gives the call's own answer, 202 while it runs, and 404 only once its key is forgotten or for another principal. | http.md Calls and reads | P `saved`, `one-answer`; the storm | held: 68,874 polls | Held: `saved` 40,857, `one-answer` 15,689, the storm |
| D13 | Any node answers for any actor. | http.md, first lines | P `shape`; the storm | held: every attempt went to a node drawn at random | Held: `shape` 114,586, the storm |
| D14 | No request waits longer than the node's request timeout. | http.md Calls and reads | P `no-silence` (it allows forty times the limit); the storm | held, but for one wait of 12.3 s in a run that paused nodes; the next longest was 10.2 s | On `f9b989a`, none of 7,779 answers through kills and cuts came over 0.1 s after its limit. At a load of 250, nodes that were not paused were up to 2.4 s late. A secure node that has just started or woken first spends about two seconds asking what was revoked. The storm's earlier wait of 42 s was [its own](checking-the-promises.md#the-wait-of-42-seconds). Held: `no-silence` 25,433 |
| D15 | Errors have the documented status, code and outcome; 429 and 503 carry `Retry-After`; a read is never `unknown`. | http.md Errors | P `shape`; the storm | held for `Retry-After` and reads. **Untrue** for codes, harmlessly: 504 also comes with `key_expired` and `conflict`, and `bad_cursor` is not listed | Fixed: `late-body-called-bad`. The documents now list every code. Held: `shape` 114,586, the storm |
| D16 | Each line of `/v1/batch` gets the answer that it would have got alone, and a bad line does not end the stream. | http.md Many at once | P `http`, `one-answer` | held: 1 stream with a bad line and a conflict | Held: `http` 26, `one-answer` 15,689 |
| D17 | Integers from -2^63 to 2^64-1 arrive exactly; an argument that does not fit is refused before any code runs. | http.md Values; sdk.md An actor | P `tidewater`, `http` | not checked | Fixed: `mixed-keys-unsendable`, `number-keys-drop-a-field`, `number-keys-unsendable`. Otherwise held: `tidewater` 36, `http` 26 |
| D18 | The Python, TypeScript and Rust clients retry under one key, and the outcome that they report covers all attempts. | clients/*/README.md Retries; http.md | nothing (`tidewater load` uses the Rust client) | **Broken** | Fixed: `python-call-sent-by-a-worker-refused`, `python-client-crosses-answers-after-fork`, `clients-repeat-timeouts-at-once`, `ts-client-garbles-bytes`, `client-says-refused-after-effect`, `console-forgets-key`, `crank-call-says-refused-but-settled`, `rust-client-drops-result`, `rust-client-keeps-dead-stream`, `ts-client-waits-for-ever`. Tried once: 1,907 calls by the Python and TypeScript clients and `crank call`, with timeouts from 0.3 s, through storms and outages. Each of 160 refused ones had no effect, and none had two |

### Cranks, tasks, undo and timers

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D19 | A crank that errs, panics, traps or runs out of fuel leaves no writes, messages, timers or events. | kernel.md Cranks and tasks; sdk.md An actor | P `numbers`, `events` (errors only); the storm | **Broken**. Otherwise held: 349 traps, panics and spent fuel | Fixed: `rust-error-keeps-writes`. Held: `numbers` 40, `events` 6,417, the storm |
| D20 | A handler that waits survives any crash, and goes on once. | README An actor; sdk.md Calling | P `all-or-nothing`, `sagas`, `typescript`; the storm | **Broken**. Otherwise held: 26,992 sagas | Fixed: `ts-work-cut-short`. Held: `all-or-nothing` 4,590, `sagas` 7,560, `typescript` 7,814, the storm |
| D21 | The undo of a failed request is sent once if its change was committed and never otherwise, also after a timeout. | sdk.md Calling; kernel.md Cranks and tasks | P `sagas`, `typescript`; the storm | **Broken**. Otherwise held: 12,769 failed sagas, some with timeouts | **Broken**: `row-shape-fakes-an-effect` (only for a flattened hash map), `undos-before-join-refund` (only by way of the own actor). Fixed: `rollback-row-fakes-an-effect`, `guess-refunds-failed-charge`, `hash-map-fakes-an-effect`, `second-change-not-taken-back`, `undo-lost-at-branch`. Held: `sagas` 7,560, `typescript` 7,814, the storm |
| D22 | A failed task's undo calls are sent last first, and its caller hears only when they have ended. | kernel.md Cranks and tasks | P `sagas`, `typescript` (not the order); the storm | held for "only when they have ended" (13,890 reads). The order was not checked | Held: `sagas` 7,560, `typescript` 7,814, the storm |
| D23 | A timer or sleep outlasts crashes, fires once, never before its time, and not at all once cancelled. | sdk.md Time and chance; guarantees.md What is assumed | P `clocks`; C "timers" (sleeps only); the storm | **Broken**. Otherwise held: 5,569 timers, half of them raced by a cancel | **Broken**: `timer-waits-for-its-own-flood`. Fixed: `split-cancel-misses-timer`, `waking-request-keeps-the-reserve`, `put-off-timers-never-give-way`, `ts-cancelled-timer-fires`, `ts-first-timer-set-for-ever`. Held: `clocks` 959, the storm. Tried once: 180,000 timers, of which a third were cancelled, fell due during a storm and kills of all nodes |
| D24 | `now` and `random` are the same on every replica and in every replay, and batch time never goes back. | sdk.md Time and chance; kernel.md One batch | P `clocks`; nothing for `random`; the storm | held for replay, as B18. That time never goes back was not checked | Held: `clocks` 959, the storm |
| D25 | One node whose clock jumps by hours changes no answer, fires no timer early and expires no key. | guarantees.md Disks and clocks | P `clocks` | **Broken** | Fixed: `no-time-for-good`, `timely-repeat-runs-twice`. Held: `clocks` 959 |
| D26 | A module that imports anything but the kernel, or uses threads or SIMD, is refused at deploy. | sandbox.md What a module may be | nothing | held: 1 module that imports a clock | Tried once: a foreign import, SIMD, shared memory and an atomic were each refused by name |
| D27 | An actor that loops, recurses or allocates without end fails by itself, alike on all replicas, and its kernel goes on. | sandbox.md How a run can end | the storm | **Broken**. Otherwise held: as D19 | Fixed: `false-books-are-added-up-free`, `deep-frames-stop-kernel`, `fuel-lasts-minutes`, `slow-instructions-outlast-fuel`. Held: the storm |

### Messages, fairness and push-back

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D28 | A one-way message or timer whose delivery fails becomes a dead letter, and the last 1,000 are listed, through any crash. | guarantees.md 3; incidents.md Dead letters | P `incidents`; the storm | held: 2,264 one-way messages to actors that were often shut. Never over 1,000 at once | Fixed: `late-letter-dropped-with-flood`, `letter-dropped-with-its-senders`. The limit of 1,000 is gone, and every letter is kept. Held: `incidents` 118, the storm |
| D29 | Vats take turns, so a flooded vat's neighbours keep theirs, and one flood cannot trip the limit of a whole kernel. | kernel.md Lanes and turns, Pushing back; incidents.md | P `costly-floods` (as for B14) | **Broken**. Otherwise held for the limit of a kernel (3 floods) | Fixed: `calls-to-hot-actor-fill-the-queue`, `first-cranks-starve-neighbours`, `hot-actor-starves-neighbours`, `timers-starve-neighbours`. Held: `costly-floods` 10 |
| D30 | Requests to a vat that is over its backlog, or that would feed it, get 429, until it has drained; nothing that waits is dropped. | kernel.md Pushing back | the storm | held: after all pauses and limits, 1,415 paths between kernels and vats took requests again | Fixed: `refused-for-expired-keys`. Held: the storm |
| D31 | A vat that has sent far too much is parked and listed, and goes on by itself when half has gone, or on `resume`. | kernel.md Pushing back; incidents.md Pausing a vat | nothing | **Broken**. Otherwise held: 1 vat, through a kill of all nodes | Fixed: `firms-park-each-other`. Tried once: a vat was parked and listed, stayed so through a kill of all nodes, and went on by itself. Its 60,000 messages came in order. `resume` was not tried |
| D32 | A stream between two leaders that cannot reach each other goes through a follower. | node.md Streams; CHANGELOG | P `detours`; P fault `cut_between_leaders` | **Broken** | Fixed: `reopening-waits-behind-a-cut-link`, `flapping-links`, `leaders-never-met`. Held: `detours` 204 (but for the mistake above) |
| D33 | Requests that would reach a kernel that is down are refused once their messages pile up, so queues stay bounded and other requests go on. | CHANGELOG; kernel.md Placement and branches; node.md Bounds | P `outages` (trades through a third kernel; no full door); C "the rest go on" | **Broken** | Fixed: `healthy-kernel-refuses-all`, `requests-pile-up-behind-dead-kernel`, `trades-pile-up`. Held: `outages` 15. Tried once: with a door full of calls for a dead kernel, unrelated calls went on, though 38 of 619 got 429. Of 8,000 calls, the refused had no effect and the others one |
| D34 | Every queue in a node has a bound, so overload gives 429 and not unbounded memory. | node.md Bounds | the storm with `--abort` | **Broken**. Otherwise held for the door: after 7,860 abandoned requests each node had all its room again | **Broken**: `messages-under-way-have-no-bound`. Fixed: `retried-letter-escapes-the-stop`, `forwarded-results-pass-lower-quota`, `forwarded-results-pass-quota`, `kept-results-exhaust-memory`, `listing-stalled-takes-gigabytes`, `one-relay-exhausts-memory`, `repeats-exhaust-memory`, `requests-pile-up-behind-dead-kernel`, `result-flood-stalls-others`, `results-shut-out-everybody`, `unread-answers-fill-memory`. Otherwise held: the storm |

### Reads

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D35 | A read is linearizable by default. | guarantees.md 4 | P `fresh-reads`, `split-reads`; C "linearizability"; the storm | **Broken**. Otherwise held for whole actors: 45,149 reads showed the answer before them | Fixed: `balance-never-had`. Held: `fresh-reads` 39,769, `split-reads` 8,468, the storm |
| D36 | A read with `min_batch` reflects at least that batch, and a lone replica can answer it. | guarantees.md 4; http.md | P `named-batch`; C "reads fit their batches" | not checked | Held: `named-batch` 37,959 |
| D37 | A read of a split actor shows every change that was confirmed or shown before it, none not yet sent, each whole and once, and nothing negative. | guarantees.md A read of a split actor | P `split-reads`, `committed-reads`; C "combined reads" | **Broken** | Fixed: `follower-read-passes-fence`, `balance-never-had`. Held: `split-reads` 8,468, `committed-reads` 51,568 |
| D38 | Such a read names a batch for each kernel, is refused while a branch's kernel is down, and needs only the home's kernel after a merge. | guarantees.md A read of a split actor; http.md | C "combined reads" | **Broken** | Fixed: `split-view-out-of-fuel`, `balance-out-of-fuel`, `two-totals-never-answer`. Tried once: such a read named all four kernels, got 503 while a branch's kernel was down, and needed only the home's after a merge |

### Split actors

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D39 | All changes of one `apply` are made or none, and no amount leaves the range 0 to 2^63-1. | splitting.md What you can rely on | P `split-books` (far from overflow); C "one effect, and conservation" | **Broken** | Fixed: `failed-deposit-sends-an-undo`, `deposit-half-made`, `destroy-with-open-hold`, `failed-deposit-stalls`. Held: `split-books` 25,201 |
| D40 | A refusal by a split actor means that the actor as a whole lacks the amount, counting open holds. | splitting.md What you can rely on | P `split-books`; C "rejected only if short" | **Broken** | Fixed: `deposit-overflows`. Held: `split-books` 25,201 |
| D41 | Splits and merges, by hand or by load, change no total, and a hold outlasts them. | splitting.md Holds, When it splits and merges | P `split-books`; C "splits and merges" | **Broken** | Fixed: `undo-lost-at-branch`. Held: `split-books` 25,201 |
| D42 | A branch that has the rights goes on while the home's kernel is down. | splitting.md What it costs | C "the rest go on" | not checked | Tried once: 100 changes at branches while the home's kernel was down, all there after a kill of all nodes |
| D43 | No client or actor can address a branch by its own id. | splitting.md What you must keep to; http.md | nothing | held: 5 tries | Tried once: 28 tries by clients and actors |
| D44 | A message between the parts of a split actor that fails is held back and never lost. | upgrades.md When one fails | nothing | not checked | Tried once: two such messages met a failing migration, and 1,107 changes added up after its rollback, through splits, merges and a storm |

### Operators' commands inside a kernel

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D45 | An operator's command is logged with principal and note, holds on every replica through any crash, and may be sent twice. | incidents.md, first lines; kernel.md Commands and rules | P `pauses`, `commands-once` (pause and resume only); the storm | **Broken**. Otherwise held for 7,487 remedies without a key, under changes of leader | Fixed: `rolled-back-type-cannot-be-paused`, `console-orders-have-no-key`, `fast-clock-hides-late-command`, `fresh-command-called-overtaken`, `idle-order-overtakes-nothing`, `late-command-undoes-later-one`, `prompt-command-overtaken`, `quotas-lose-a-change`, `resume-applied-twice`, `time-step-hides-late-command`. Held: `pauses` 4, `commands-once` 121, the storm |
| D46 | A paused vat runs nothing and can be read; requests to it are refused; its messages, replies and timers wait in order until `resume`. | incidents.md Pausing a vat | P `pauses`, `frozen-firms`; the storm | **Broken**. Otherwise held for whole actors in 158 pauses of 160. In the other two a second operator or a vouch could have ended the pause, and 88 tries after the first was ruled out were clean | Fixed: `paused-firm-trades-on`, `paused-mid-merge-unreadable`. Held: `pauses` 4, `frozen-firms` 90, the storm |
| D47 | Lowering a quota or a vat's limit drops nothing. | incidents.md Quotas | the storm | held: 450 changes under load dropped nothing | Held: the storm |
| D48 | A dead letter that is retried is delivered once in its sender's name, and is closed if that succeeds; one that is discarded never runs. | incidents.md Dead letters | the storm | **Broken**. Otherwise held: 12,924 retries of 2,264 messages | Fixed: `timer-letter-cannot-be-retried`, `discarded-letter-runs`, `dead-letter-pushed-out`, `letter-dropped-with-its-senders`. Held: the storm |
| D49 | A stalled task's handler never runs again; `retry` repeats only the undo calls that failed; a remedy sent again under its key changes nothing. | incidents.md Stalled tasks; http.md Inside a kernel | the storm | **Broken**. Otherwise held for 11,581 retries of undo calls that had failed cleanly | Fixed: `hundred-repairs`, `repair-by-json-pays-twice`, `repair-key-forgotten`, `stalled-retry-applies-twice`. Held: the storm |
| D50 | After `succeed` or `fail`, polling the request gives the operator's outcome, while its key still gives `stalled`. | incidents.md Stalled tasks | the storm | held: 2,084 polls | Held: the storm |
| D51 | New rules take effect at one place in each log, old history still replays, and they are refused while any node does not know them. | incidents.md New rules; operations.md Restarting and upgrading | the storm | **Broken**. Otherwise held for the switch and its replay, under faults | Fixed: `rules-refused-with-an-effect`. Held: the storm |

### Upgrades

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D52 | An upgrade or rollback needs no pause, loses nothing, and a 200 means that it is active on every kernel. | upgrades.md; http.md Apps | P `upgrades`, `rollbacks`; C (upgrades throughout); the storm | **Broken**. Otherwise held: 119 deploys under faults | **No fix can reach** the pause for an old task that may drop a new field (`old-task-held-for-other-work`). Fixed: `rollback-runs-on-branch`, `old-task-copies-then-removes`, `old-task-carries-a-value`, `old-task-sweeps-a-row-away`, `old-task-moves-a-row`, `old-task-swaps-rows`, `first-value-forgotten`, `late-install-drops-next-module`, `missed-release-strands-state`, `old-task-wipes-new-field`, `rollback-half-applies-trade`, `upgrade-forgets-setting`. Otherwise held: `upgrades` 60, `rollbacks` 35, the storm |
| D53 | A waiting task finishes on the code that it began with. | upgrades.md Which code runs | P `upgrades` (only that it finishes); the storm | held: 4,231 tasks ended on the version that began them, though only some crossed a deploy | Held: `upgrades` 60, the storm |
| D54 | A message from new code never meets old code. | upgrades.md Which code runs | P `rollbacks`; the storm | **Broken**. Otherwise held: 940,000 messages across 14 upgrades | Fixed: `rollback-half-applies-trade`. Held: `rollbacks` 35, the storm |
| D55 | A module that does not fit the active one is refused with 409. | upgrades.md What a new version may change | nothing | **Broken** | Fixed: `narrowed-in-a-hidden-variant`, `narrowed-behind-a-checked-value`, `ordinary-schemas-refused`, `nested-keys-narrowed`, `upgrade-drops-argument-field`, `upgrade-narrows-map-keys`, `upgrade-narrows-string`. Tried once: a new field with no migration, a lost method and a narrower argument got 409, and no kernel switched. Other `vats` got 400 |
| D56 | A failing migration loses nothing: requests get 503, other deliveries are held back, and a rollback or a mended version delivers them in order. | upgrades.md When one fails | the storm | **Broken**. Otherwise held: a failing migration was deployed under load and faults in several runs, and nothing was lost | Fixed: `migration-fails-a-message`. Held: the storm |
| D57 | After a deploy's 503 no kernel has switched; after a 504 the rest follow by themselves; sending it again is always safe. | upgrades.md If a deploy is cut short | P `upgrades` (sending again only); the storm with `--ops once` | **Broken**. Otherwise held, on thin evidence: 7 refused and 4 unanswered deploys | Fixed: `late-install-drops-next-module`, `unreleased-code-runs`. Held: `upgrades` 60, the storm |
| D58 | An app cannot read another's state, or call it without a grant, and `ctx.caller()` cannot be forged. | upgrades.md Several apps; sdk.md Who may call | nothing | not checked | Tried once: 16 calls to another app failed for want of a grant, and 195 calls in a storm saw their true principal |

### Events and calls to the outside

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D59 | A reader that keeps its cursor gets each event once and in order, from any node, through elections, restarts and moves. | outside.md Events; guarantees.md | P `events`; the storm | **Broken**. Otherwise held for the closing feed: 11,108 events, each once. Resuming was not checked | Fixed: `events-end-early`. Held: `events` 6,417, the storm |
| D60 | A cursor that is too old, or from batches that were given up, gets 410 and never a silent gap. | outside.md Events | the storm with `--vouch` | **Broken**. Otherwise held: 4 old cursors, and 5 across a vouch | Fixed: `events-gap-from-empty-feed`, `cursor-after-restore`. Held: the storm |
| D61 | A call to the outside leaves only after its batch is agreed, always under one key, and gets one answer; a replay calls nobody. | outside.md Calls | P `calls-out`; the storm | **Broken**. Otherwise held for one key and one answer: about 6,500 calls | Fixed: `early-retry-pays-twice`, `retry-after-restore-new-key`, `restore-repeats-outside-call`. Held: `calls-out` 1,632, the storm |
| D62 | `unsent` means that the server did nothing; a call that may have acted counts as an effect, so its task is undone or stalls. | outside.md Calls, Failure is never half | the storm with `--flap` | **Broken**. Otherwise held: about 3,900 failed tasks, 926 of them `unsent`; the server had an undo for all that it had heard | Fixed: `unsent-after-repeated-retry`, `unsent-after-double-vouch`, `unsent-after-restore-resent`, `unreadable-4xx-is-an-effect`, `unsent-after-restore`, `outbound-quota-stalls-undo`. Held: the storm |
| D63 | Calls go only to origins on the node's list, and follow no redirect. | outside.md Where calls may go | nothing | held: 7 URLs and 3 redirects | Tried once: 6 URLs that are not on the list, and 4 redirects |

### Availability

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D64 | A kernel goes on while a majority of its replicas runs and can talk, and all recovers by itself when faults end. | guarantees.md, first line; recovery.md The promise | P `goes-on`, `recovers`, `dead-machines`, `detours`; C "progress"; the storm | **Broken**. Otherwise held for "all recovers": 19 runs came to rest | **Broken**: `two-flips-stop-two-voters` (only after two bits of one batch have flipped in memory). Fixed: `overload-answers-nobody`, `own-floor-never-falls`, `slow-witnesses-keep-nodes-apart`, `dead-plus-restart`, `failed-vouch-stops-kernel`, `leader-cut-off`, `leaders-never-stay`, `no-time-for-good`, `recalls-chase-each-other`, `slow-link-stops-kernel`. Otherwise held: `goes-on` 307, `recovers` 1,872 (but for the mistake above), `dead-machines` 300, `detours` 204 (but for the mistake above), the storm. A member that is back [counts only once it is promoted](bugs/dead-plus-restart.md#a-member-that-has-just-come-back) |
| D65 | Without a majority, refusals begin within two seconds at the default timeouts. | guarantees.md 5, Limits | C "refusal without a majority" (it allows three) | held in 11 outages of 12. In one the first refusal came after 2.4 s, which 6 more tries of that fault did not repeat | Fixed: `refusal-late-after-resignation`, `first-refusal-comes-late`. Tried once: in 8 outages by kills and pauses, the first refusal came within 1.7 s |
| D66 | A leader that is stuck, slow or out of disk gives way, and says why. | node.md Elections; CHANGELOG | nothing | not checked | Tried once: a leader with a full disk gave way, and its log said why. Stuck and slow ones were not tried |
| D67 | A panic in one kernel halts that replica only; no request can end a node. | node.md The gate; CHANGELOG | P `stays-up`; nothing for a panic; the storm | **Broken**. Otherwise held: no node ended by itself in 19 runs; 1 panic halted its replica only | Fixed: `deep-frames-stop-kernel`, `long-node-number-stops-peers`, `schema-hangs-kernel`. Held: `stays-up` 770, the storm |
| D68 | Restarting nodes one at a time with SIGTERM, waiting for `/readyz`, fails no request that is retried under its key. | operations.md Restarting and upgrading; running.md Stopping | P fault SIGTERM, rule `recovers` | held: 51 restarts, each with an empty disk; all 18,262 requests succeeded | Held: `recovers` 1,872 (but for the mistake above) |
| D69 | Without a control plane, requests are served, nodes restart and disks can be replaced. | guarantees.md Disks and clocks | nothing as such | not checked | Tried once: with most of the control kernel halted, 895 changes added up through a restart of all nodes, two wiped disks and a storm |
| D70 | All five promises hold while replicas move, and while nodes join, drain or leave. | guarantees.md; membership.md | P `moves`; C `--moves`; the storm | **Broken**. Otherwise held: about 45 orders to move, resize or drain, under faults | Fixed: `panic-loses-archive-orders`, `drain-ends-before-handover`, `removal-forgets-last-copy`, `shrink-check-cut-short`, `shrink-erases-last-copy`, `force-remove-kills-kernel`, `shrink-keeps-dead-node`. Held: `moves` 210, the storm |
| D71 | A node that stays down is healed around after the grace, and is given a share if it returns. | operations.md Commands | P `heals` | **Broken** | Fixed: `hung-copy-waits`, `former-member-halts-after-vouch`, `gap-stops-healing`, `one-full-disk-stops-healing`. Otherwise held: `heals` 42 |
| D72 | `/readyz` is 200 only while the node's replicas serve, `/healthz` always, and `/v1/cluster` tells each replica's true state. | http.md The cluster | P `halts`, `bad-disks`, `http`, `true-status` | **Broken** | Fixed: `lost-verdict-outlives-copy`, `cut-off-follower-says-serving`, `full-disks-look-well`. Held: `halts` 159, `bad-disks` 483, `http` 26, `true-status` 2 |
| D73 | An idle node writes nothing. | storage.md The log | P `at-rest` | not checked | Held: `at-rest` 12 |

### Divergence

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D74 | Nothing leaves a kernel (answer, read, message, event or call) before a majority agrees on its batch's hash; with no such majority, input is refused. | architecture.md; node.md The gate | P `no-agreement` | not checked | Held: `no-agreement` 182 |
| D75 | A halted replica names the first batch that differs, stays halted through restarts until `crank repair`, and is then rebuilt. | guarantees.md 5 | P `halts`, `repair` (not that the batch is the first); the storm | **Broken**. Otherwise held: 1 halt named just the batch of the spoilt write; 5 repairs | Fixed: `halt-lost-with-log`. Held: `halts` 159, `repair` 68, the storm |
| D76 | A stored value that is corrupted in memory is never served. | guarantees.md 5; kernel.md Hashes and checkpoints | nothing | **Broken** | Fixed: `flipped-bit-poisons-history`, `lone-flip-waits-for-ever`. Tried once: every copy of a value was overwritten in the memory of three leaders and a follower. None of 80 answers had the false value, and the history replayed |
| D77 | `crank divergence` shows the first crank that differs. | auditing.md Divergence | nothing | held: 1 | Fixed: `evidence-lost-at-a-kill`. Before that, 3 of 6 tries showed the right crank |

### Disks and recovery

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D78 | With a minority of disks wiped, old or damaged, nothing committed is lost, and such a replica catches up before it votes or answers. | recovery.md The promise; guarantees.md Disks and clocks | P `bad-disks`, `dead-machines`; C (disk faults); the storm | **Broken**. Otherwise held for wipes: 56 | Fixed: `restored-voters-overlook-the-third`, `two-machines-one-node`. Held: `bad-disks` 483, `dead-machines` 300, the storm |
| D79 | A damaged log, checkpoint or segment is fetched again from peers; a torn last write is dropped. | guarantees.md Disks and clocks; storage.md Damage at rest | P `damage` | **Broken** | Fixed: `unlistable-folder-stops-node`, `bad-sector-crash-loop`, `idle-write-taken-for-torn`, `read-error-cuts-log`, `rotten-entry-pins-log`, `scrub-starved-by-checkpoints`, `history-outruns-scrub`, `set-aside-files-stay-away`, `unread-segment-erased`. Otherwise held: `damage` 93 |
| D80 | A failed sync stops the node before it confirms anything. | guarantees.md Disks and clocks | P `failed-sync` | not checked | Held: `failed-sync` 6 |
| D81 | A full disk makes the node refuse input, not stop; it can restart with no free block, and recovers when there is room. | storage.md A full disk; running.md Stopping | P `full-disks`; the storm with `--disk` | **Broken**. Otherwise held: 22 fillings of one to all disks, with kills meanwhile | Fixed: `full-disk-never-pruned`, `log-files-never-freed`, `new-kernel-on-full-disk`, `sound-log-called-damaged`. Otherwise held: `full-disks` 127, the storm |
| D82 | With most of a kernel's disks lost it stays shut and says so, until an operator accepts the loss. | recovery.md What cannot be detected | P `lost-disks`; the storm with `--vouch` | held: 12 losses of a majority | Fixed: `late-vouch-loses-requests`, `referral-proves-a-loss`, `replaced-disk-hides-a-loss`, `wiped-founder-begins-again`. Held: `lost-disks` 218, the storm |
| D83 | After `crank vouch` with no gap, no message is lost or repeated, and a request sent again takes effect once. | recovery.md Vouching | P `lost-disks` (at rest, and under load) | **Broken** | Fixed: `vouch-drops-demoted-member`, `vouch-gives-up-on-a-replay`, `answered-without-a-gap`, `listing-takes-a-requests-room`, `vouch-overlooks-slow-survivor`, `survivor-missed-a-move`, `survivor-needs-removed-voters`, `survivor-waits-for-lost-checkpoint`, `vouch-founds-empty-kernel`, `vouch-gives-up-on-a-load`, `vouch-ignores-learner`, `vouch-splits-brain`. Otherwise held: `lost-disks` 218 |
| D84 | After a vouch with a gap, the gap is reported, open calls end within about 30 s, later messages arrive once and in order, and the history replays. | recovery.md Vouching | P `vouches` (later requests only); the storm with `--vouch` | **Broken**. Otherwise held: 12 vouches in 5 runs; all came to rest, later requests were right, and the history replayed | **Broken**: `early-retry-pays-twice` (only after an attempt that has called another actor), `waiting-task-written-off` (only where a peer's history lacks what the lost batches sent). Fixed: `double-vouch-repeats-work`, `double-vouch-stalls-new-work`, `repair-in-receivers-name`, `repair-by-json-pays-twice`, `reply-finds-another-call`, `uncommitted-ack-hides-a-fork`, `unsent-message-listed-twice`, `news-of-a-loss-is-lost`, `news-of-a-loss-pushes-out-first-run`, `put-off-timeout-forgets-doubt`, `answered-request-runs-again`, `first-lost-batch-believed`, `former-member-halts-after-vouch`, `lost-trade-has-no-incident`, `repair-repeats-lost-work`, `task-numbers-reused-after-vouch`, `unacknowledged-call-runs-again`, `uncommitted-message-dropped`, `vouch-half-applies-unharmed-trade`. Otherwise held: `vouches` 2,645, the storm |
| D85 | After such a vouch a split actor merges and works again by itself. | recovery.md Vouching | P `vouches` | **Broken** | Fixed: `recount-too-large`, `hold-granted-after-vouch`, `paused-through-a-vouch-unreadable`, `pooled-home-overspends`, `unheard-hold-leaks`, `vouch-repeats-a-merge`, `vouch-settles-unpaid`. Otherwise held: `vouches` 2,645 |
| D86 | A node that was left out of a vouch halts when it returns, and its past is never served. | recovery.md Vouching | P `lost-disks` | not checked | Held: `lost-disks` 218 |
| D87 | Wiped seeds found no second cluster; a folder that is locked or is another cluster's is refused and left alone. | operations.md Forming; storage.md | P `commands` (the lock) | **Broken** | Fixed: `second-cluster`, `wiped-founder-begins-again`. Held: `commands` 42 |
| D88 | Logs are cut and memory stays bounded however long the history grows. | node.md Checkpoints and the log, Bounds | nothing | **Broken**. Otherwise held: under 180 MiB a node through 20 million deliveries | Fixed: `dev-memory`, `former-member-keeps-gap-open`, `gap-never-cuts-log`. Tried on `3a9ff9e5`: through those 20 million deliveries, with kills, wipes and long absences, no sample showed a node over 530 MiB or a log over 226 MiB |
| D89 | A segment is deleted from a disk only after its copy in the shared store was read back; an outage of the store delays no client. | storage.md The shared store | P `store` (no outage) | **Broken** | Fixed: `erased-on-late-news`, `courier-stops-silently`, `erased-on-old-comparison`, `pruned-on-old-comparison`, `shared-folder-away`, `stale-tail-loses-history`. Held: `store` 3 |
| D90 | A cluster started from an export has its apps, tasks, timers, keys and messages in flight, and each takes effect once. | storage.md Starting again from an export | the storm with `--restore` | **Broken**. Otherwise held: 3 restores of exports taken under load and faults | Fixed: `false-summary-restored`, `restore-half-deployed`, `restore-hangs`, `restore-ignores-sigterm`, `restore-needs-all-history-on-disk`, `restore-repeats-outside-call`. Held: the storm |

### Audit

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D91 | An export is one consistent cut, and holds every answer given before it began. | storage.md Exports | P `signed`, `replay`; the storm | **Broken**. Otherwise held for the cut: the same 3 | Fixed: `export-omits-answers`, `leaderless-export-passes`. Held: `signed` 29, `replay` 62, the storm |
| D92 | Exporting again into an earlier export adds only what is new; a failure leaves it whole; another history is refused. | storage.md Exports | nothing | held: 4 exports into earlier ones, and 1 refusal | Tried once: after each of 10 exports into one folder, of which 4 were killed and 5 failed in storms, it replayed and kept its old files. Another history was not tried |
| D93 | `crank replay` needs no cluster, passes every true history, and fails if a hash, root, stream or file is not as recorded. | auditing.md What a replay proves | P `replay` (one flipped bit); C "replay"; the storm | **Broken**. Otherwise held for true histories: 19. No false one was tried | Fixed: `false-summary-restored`, `old-format-not-refused`. Held: `replay` 62, the storm |
| D94 | With `--keys`, a history that was rewritten or cut short without a majority's keys fails. | auditing.md Whom you must trust | P `signed` (too few keys only) | **Broken** | Fixed: `forged-with-outsiders-keys`, `reopen-excuses-forgery`. Held: `signed` 29 |
| D95 | With `--receipts`, every true answer passes, be it a result, a failure, a stall or an operator's outcome, and a false one fails. | auditing.md Whom you must trust | P `signed` (no stalls or remedies); the storm | held for true receipts: 114,294, with 2,084 outcomes that an operator gave | Fixed: `true-receipt-fails`. Held: `signed` 29, the storm |
| D96 | `trace`, `state`, `changes` and the Parquet tables show what really happened, and all of it. | auditing.md Traces and lists, Tables | nothing | **Broken**. Otherwise held: 33,702 rows of the tables and 150 traces matched the final state. A trace leaves out an operator's retries, whose `cause` is null | Fixed: `state-of-unreleased-placement`, `trace-omits-first-run`, `retired-keys-in-hex`, `trace-cancelled-pending`, `trace-omits-repairs`. Tried once: after two storms, `state`, `changes` and the table of writes had just the 849 changes that clients were told of, and so had 15 traces |
| D97 | `what-if` reports just the deliveries in which a candidate differs. | auditing.md What-if | nothing | **Broken**. Otherwise held: the same module differed in none of 914 deliveries | Fixed: `what-if-says-same`. Tried once: it named just the 96 of 849 changes that a candidate would make otherwise |
| D98 | A node gives its own hash for any batch in its history. | http.md The cluster | P `own-hashes` | not checked | Held: `own-hashes` 1,974 |
| D99 | A module's hash depends only on its source and the tools' versions. | sdk.md Building; tutorial.md | nothing | **Broken** | Fixed: `build-ships-stale-module`. Tried once: one app, built in two folders, had one hash |

### Security

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D100 | In a secure cluster a stranger gets only the console's files and the two probes, and cannot join or speak on the peer port. | security.md Whom it stops | P `tokens` (false tokens only) | **Broken**. Otherwise held: 142 tries of every route with no token or a forged one; the peer port | Fixed: `clients-starve-peers`, `stranger-fills-memory`, `strangers-fill-the-lobby`. Held: `tokens` 21 |
| D101 | A token does no more than its role and scopes allow, on every route. | security.md Tokens | nothing | held: 121 tries of routes beyond a role or scope | Tried once: 197 tries beyond a role or a scope, over every route |
| D102 | An expired or revoked token stops working within seconds on every node, also on open streams and after restarts. | security.md Tokens | P `tokens` (no streams, no expiry) | **Broken**. Otherwise held: 1 expiry and 1 revocation, on open streams and 3 nodes | Fixed: `cut-off-door-reads-with-revoked-token`, `restore-revives-revoked-tokens`, `stale-door-passes-on-a-vouch`, `suspended-node-honours-revoked-token`. Held: `tokens` 21 |
| D103 | One principal cannot read, replay or block another's requests and keys. | security.md Whom it stops, Tokens | nothing | held: 1 key and 1 request, among 4 principals | Tried once: 195 requests of three principals under shared keys, in a storm |
| D104 | A token is never logged or stored; the principal is logged with each request. | security.md Tokens | nothing | held: 2 tokens are in no file | Tried once: no token was in any of 475 files or in the deliveries, and a trace named its principal |
| D105 | A principal gets no more than its allowance, and if it has filled a queue only it is refused. | security.md Limits | nothing | **Broken**. Otherwise held for the rate: 100 requests | **Broken**: `messages-under-way-have-no-bound`. Fixed: `refused-calls-fill-disks` (small refused calls still cost only their share of the rate), `kept-results-exhaust-memory`, `one-relay-exhausts-memory`, `own-flood-fails-a-request` (as far as any fix can reach), `results-shut-out-everybody`, `unread-answers-fill-memory`, `views-stop-a-kernel`. Tried once: a token's rate, beside a principal that was never refused |
| D106 | In Tidewater a firm can read only its own balance, and settle only its own contracts, however wide its token. | security.md In an app | nothing | **Broken**. Otherwise held for 8 direct tries | Fixed: `learn-cash-without-a-trade`. Tried once: 344 tries with a token of every scope, through splits, merges and a storm |
| D107 | A removed node can neither speak to the others nor renew its certificate; renewal disturbs nobody. | security.md Whom it stops, Nodes | nothing | **Broken** | No fix can reach a node that hears nobody who knows of the removal. Fixed: `removed-node-poses-as-control-leader`, `removed-node-comes-back`, `removed-node-dismisses-all`, `removed-node-heard-through-relay`, `removed-node-renews`, `removed-node-revives-replaced-disk`, `restore-revives-removed-nodes`, `seed-clock-poisons-certificates`, `wiped-seed-believes-removed-node`. Tried on `3a9ff9e5`: three leaders were expelled under load while paused, cut off or dead, and another member missed each removal. Each ended within 3 s of its return, with its old certificate |
| D108 | An open node listens only on loopback unless told otherwise, and a web page cannot read or change it. | security.md, first lines, An open cluster | nothing | held: 3 tries | Tried once: 6 requests from foreign pages got 403, and an open node refused to listen beyond loopback |
| D109 | Oversized bodies, names and heads, and modules built to exhaust the compiler, are refused before they reach a log. | security.md Limits; http.md Values; sandbox.md Limits | P `http` (bodies) | **Broken**. Otherwise held for 2 long names | Fixed: `schema-takes-gigabytes`, `kept-versions-slow-deploys`, `long-manifest-stops-kernel`, `schema-hangs-kernel`. Held: `http` 26 |
| D110 | The console shows actors' data only as text, and keeps its token in the tab. | console.md Tokens | nothing | not checked | Tried on `3a9ff9e5`: 36 pages with hostile names, data and notes, in a browser that ignored the content security policy. None became markup, and the token reached no address, cookie or other tab |

### Tidewater and the command line

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D111 | A trade moves cash and shares together or not at all, leaves no hold behind, and is rejected only for a true reason. | README An actor; load.md What is checked | P `all-or-nothing`, `right-answer`, `split-books`, `load`; C "one effect, and conservation" | **Broken**. Otherwise held in 10 runs of `tidewater load` beside a flood | Fixed: `hold-open-for-ever`, `lost-trade-has-no-incident`, `rollback-half-applies-trade`, `vouch-half-applies-unharmed-trade`, `vouch-settles-unpaid`. Held: `all-or-nothing` 4,590, `right-answer` 40,837, `split-books` 25,201, `load` 55 |
| D112 | Every command has `--help` and `--json`, and exits with 0 for good, 1 for failure and 2 for bad usage. | running.md, first lines; `crank --help` | P `commands` | **Broken**. Otherwise held for `--help`, `--json` and status 2: 38 commands | Fixed: `removal-loses-the-other-nodes`, `orders-report-falsely`. Held: `commands` 42 |
| D113 | Metrics and alerts show a node that is down, a halted replica, a shut kernel and a full disk. | monitoring.md; deploy/README.md | nothing | held for a halted replica's metric | Tried once: the metrics of a node that is down and of a full disk. Alerts were not run |

### Added since

These are promises that a reproduction breaks, and that the first list had missed.

| Id | Promise | Source | Checked from outside by | At `72f2b53` | Latest verdict |
|---|---|---|---|---|---|
| D114 | Other users of a machine cannot read a secure node's log or history. | security.md | nothing | **Broken** | Fixed: `archive-open-to-all`, `data-folder-stays-open`. Tried once: data folders, the shared store and an export were their owner's alone, and two that had been opened were closed at a restart |
| D115 | Splitting changes nothing that a client sees: a view or a change that works on a whole actor works on a split one, while the kernels that it had are up. | splitting.md | P `split-books`, `split-reads` | **Broken** | **Broken**: `hold-stalls-later-refusal`, in part. Fixed: `ts-undo-runs-out-of-fuel`, `typescript-cannot-read-rusts-split`, `split-view-out-of-fuel`, `balance-out-of-fuel`, `recalls-chase-each-other`, `recalls-outlast-their-split`, `splits-during-outage`, `two-totals-never-answer`. Otherwise held: `split-books` 25,201, `split-reads` 8,468 |
| D116 | An actor that is destroyed leaves nothing that can act on its successor. | sdk.md; splitting.md | nothing | **Broken** | Fixed: `writes-after-destroy-half-kept`, `ts-row-outlives-destroy`, `former-branch-changes-destroyed-actor`, `rollback-destroys-split-actor`, `old-split-app-runs-wrongly`, `revert-crosses-a-destroy`, `branch-timer-fires-after-destroy`, `branch-timer-outlives-destroy`, `destroy-with-open-hold`, `lost-destroy-revives-a-timer`, `successor-inherits-lost-changes`, `timer-of-a-closed-branch`. Tried once: 256 timers at branches, through merges, destructions and a storm, reached no successor |
| D117 | The shared store comes to hold all history, and an export from it says so if it is short. | storage.md The shared store, Exports | nothing | **Broken** | Fixed: `leader-without-store`, `unsent-gap-stops-archiving`, `archive-waits-for-control-plane`, `damaged-tail-ignored`, `shared-folder-away`, `stale-tail-loses-history`. Tried once: a store that was away through a storm and a restart of all nodes came to bear out every receipt, and an export with a spoilt tail said that it was short |
| D118 | History that a vouch gives up is set aside, and never deleted. | recovery.md Vouching | nothing | **Broken** | Fixed: `given-up-history-erased-at-a-move`, `given-up-history-deleted`. Tried on `3a9ff9e5`: a node that was left out kept every segment through four kinds of move |
| D119 | A healthy member's certificate is renewed before it expires, and one that has expired is replaced. | security.md Nodes | nothing | **Broken** | Fixed: `join-secret-read-once`, `last-issuer-drains-away`, `removing-seeds-ends-cluster`, `seed-clock-poisons-certificates`. Tried once: certificates of 20 s were renewed under load, also on nodes that were down or paused for longer |
| D120 | The revocation of a principal leaves the tokens that are made afterwards alone. | security.md Tokens | nothing | **Broken** | Fixed: `revocation-applied-twice`, `wrong-clock-locks-out-a-principal`. Tried once: 9 revocations, each sent twice, in a storm and with one clock ten minutes ahead |
| D121 | A value that an actor stores, sends or returns comes back equal, or the build or the call is refused. | sdk.md; typescript.md | P `typescript` (records with number keys only) | **Broken** | Fixed: `ts-large-state-overruns`, `taken-map-keeps-its-rows`, `values-change-at-the-edge`, `plain-enum-variant-misread`, `generic-variant-misread`, `hidden-i128-builds`, `hidden-variant-misread`, `list-read-as-struct`, `number-keys-read-as-fields`, `same-length-misread`, `rust-state-never-readable`, `stored-values-change`, `tagged-variants-refused`, `ts-record-keys-lost`, `untagged-variant-misread`. Otherwise held: `typescript` 7,814 |
| D122 | In an isolated method, a value that is held across an `await` cannot overwrite a later write. | sdk.md; typescript.md | nothing | **Broken** | Fixed: `stale-write`, `ts-change-behind-a-getter`, `ts-copies-misjudged`, `ts-digest-too-narrow`, `ts-early-rows-unwatched`, `ts-frozen-in-part`, `ts-own-value-written-again`, `ts-stale-copy-handed-on`, `ts-stale-copy-smuggled`, `ts-stale-list-refilled`, `ts-stale-write-wins`, `ts-walk-refuses-ordinary-code` |
| D123 | A node may come back with its disk at any address, and no two machines ever act as one node. | operations.md | P `replaced` (only that the old machine ends) | **Broken** | Fixed: `restart-aborts`, `swapped-addresses`, `two-machines-one-node`, `vouch-reuses-node-number`. Held: `replaced` 20 |

## Where the documents promised less than the brief

The first six columns are as of `72f2b53`. The sixth says whether the limit was written down after a run or a test had failed, in place of a fix. Its commits are those that first
have the wording (`git log -S`). The last column says what has become of the limit.

| Id | The limit | Where | Touches | Was the brief's promise broken? | Added after a failure? | Now |
|---|---|---|---|---|---|---|
| L1 | A leader that its followers can reach, and other nodes cannot, keeps its office and stalls its kernel's traffic. | README What it does not do yet; scale.md What to build next | B11 | **Not broken in the letter** (messages are only delayed), but a kernel with a healthy majority is unusable for as long as the cut lasts | Yes: met in the runs on 320 machines, then written down (fc2c4d3) | **Ended** by the fix of `leader-cut-off` |
| L2 | Two leaders that have never heard of each other are not joined through followers, and wait for their one link. | node.md Streams; bugs.md "Not fixed" | B11 | **Not broken in the letter**; trades between two healthy kernels hang while one link is down | Yes: a full run of checks/promises failed 7 rules, and a second check found the fix incomplete (9509e23) | **Ended** by the fix of `leaders-never-met` |
| L3 | A group of three stops if one replica is down and another restarts; of five, if one is down and two restart; after a restart of all, it needs every member. | guarantees.md 5; recovery.md What it costs | B10 | **Not broken**: the brief demands refusal without a majority, and does not say that a majority serves. But a majority with good disks refuses, and the only way out is `vouch --accept-loss` | No: by design (18e63be) | **Ended** by the fix of `dead-plus-restart`. No fix can reach a restart that comes before the others have agreed that the member is away, or one of most replicas together: they cannot tell it from a past in which more was committed |
| L4 | A key that is not a UUIDv7 runs again once its window has passed. | guarantees.md 1; http.md Keys | B2, B3 | **Not broken** by a client's late repeat, of which the brief says nothing. But a paused node makes the late repeat by itself (`paused-node-applies-twice`) | No (423bca6) | **No fix can reach it**: a key cannot be kept for ever, and a text key has no age. A late repeat by a node itself: **Ended** by the fix of `paused-node-applies-twice` |
| L5 | A repeat of a text key that is sent in the second half of its window can run twice, though the key is said to be kept for the whole window. | guarantees.md 1; journal/late-copies.md What remains | B3, B6 | **Breaks the documents' own** "at most once for each key", within the stated window | Yes: after a review reproduced a double effect (cfd50fe) | **Ended** by the fix of `timely-repeat-runs-twice` |
| L6 | A request can end `stalled`, half applied, until an operator mends it; undoing is only as good as the app's undo calls. | guarantees.md 1; incidents.md | B3 | **Broken in the letter** for any app that gives no undo, or whose undo fails; the client is told so | No, but the rule was tightened after a check found a wrong refund | **No fix can reach it**: only an effect's author can say how to undo it, and the client is told `stalled`, never `failed`. Where the system itself causes the stall: **Ended** by the fix of `outbound-quota-stalls-undo`, `rollback-half-applies-trade`, `undo-lost-at-branch`, `vouch-half-applies-unharmed-trade` |
| L7 | A task that stalls with an escrow's hold leaves it open, and no command ends it. | incidents.md Stalled tasks; splitting.md Limits | B3 | **Broken**: the amount can never be spent again, and there is no remedy (`hold-open-for-ever`) | No: written with the feature (08f5236) | **Ended** by the fix of `hold-granted-after-vouch`, `hold-open-for-ever` |
| L8 | Only the last 1,000 dead letters are kept, and one of over 16 KiB cannot be retried. | guarantees.md 3; incidents.md | B6 | **Not broken**: the message did arrive, and replay finds it | No (423bca6) | Fixed: `dead-letter-pushed-out`, `letter-dropped-with-its-senders`. Every letter is kept, and can be retried whatever its size |
| L9 | A retried dead letter arrives after its sender's later messages. | incidents.md Dead letters | B7 | **Not broken**: it is a new delivery that an operator asks for | No (cb7dd75) | **The promise holds**: the message arrived once and in order, and a retry is a new delivery that an operator asks for |
| L10 | After `vouch --accept-loss`, confirmed batches and messages may be gone, messages may act twice, books may not balance, and batch numbers are used again. | guarantees.md 3; recovery.md Vouching | B2, B6 | **Outside the brief** (most disks lost), and the operator consents | Partly: the text grew after seeds 1673 and 9118820 failed | **No fix can reach it**: batches that only the lost disks held are gone. Harm beyond those batches: **Ended** by the fix of `task-numbers-reused-after-vouch`, `vouch-founds-empty-kernel`, `vouch-half-applies-unharmed-trade`, `vouch-ignores-learner`, `vouch-repeats-a-merge`, `vouch-settles-unpaid`, `vouch-splits-brain` |
| L11 | After a vouch, a home may have forgotten that it had split, and reads then leave out its branches for a while. | recovery.md Vouching | B8 | **Outside the brief**, but it is a wrong answer with no warning | Yes: written with the fix for seed 1673 (5f7943b) | **Ended** by the fix of `vouch-repeats-a-merge`, after which no such read is answered until the home has heard |
| L12 | After a vouch, a kernel whose history has a gap can never be exported and never cuts its log; a wiped replica may take a left-out node's checkpoint. | recovery.md What vouching cannot mend | B5 | **Outside the brief**; but audit ends and disks fill for good | The second, yes (cef6d84) | **Ended** by the fix of `gap-never-cuts-log`. No fix can export batches that are gone. That a wiped replica may take a left-out node's checkpoint has no reproduction |
| L13 | A majority of old disks, or one old disk from when the group had one replica, silently loses confirmed requests. | recovery.md What cannot be detected | B2 | **Outside the brief**, which has no rolled-back disks | No (18e63be) | **No fix can reach it**: most of the disks are lost, and nothing that is left shows that there was more |
| L14 | A group of one cannot notice an old disk or a wrong result. | guarantees.md What is assumed | B12 | **Not broken**: the brief asks for a replica group | No (423bca6) | **The promise holds**: the brief asks for a group of replicas, and a lone one has nothing to compare itself with |
| L15 | A read of a split actor is no snapshot: it may show a balance that the actor never had, and two reads may disagree on order. | guarantees.md A read of a split actor | B8, B9 | **Broken**: it reflects no one committed batch, and a firm splits by itself, unasked (`balance-never-had`). Each part that it adds up is committed | No: written with the feature (3237cc3), which was made for speed | **Ended** by the fix of `balance-never-had` |
| L16 | A split firm cannot be read at all while any one kernel of the cluster is down, and its changes wait if they need a recall. | guarantees.md A read of a split actor; splitting.md What it costs | B10 | **Not broken**, but the busiest firms now depend on all 64 kernels | No (3237cc3) | **Ended** by the fix of `splits-during-outage`. For a firm that had split before the outage the promise holds: the read is refused, and is never wrong |
| L17 | `totals` of a split actor fails beyond about 550,000 amounts or 14 MiB, until it merges. | splitting.md Limits | B8 | **Not broken**; a busy firm's balance can become unreadable | Yes: a review ran it out of fuel (6a4763d) | Fixed: `split-view-out-of-fuel`, `balance-out-of-fuel` |
| L18 | Pausing a split firm stops only its home; its branches go on spending. | incidents.md Pausing a vat | none | **Not in the brief**; a trap for an operator who freezes a defaulter, since firms split by themselves | No (08f5236) | **Ended** by the fix of `paused-firm-trades-on` |
| L19 | Two reads are not a snapshot, and there is no order between kernels. | guarantees.md 2 and 4 | B4, B8 | **Not broken**: the brief's order is for each kernel | No | **The promise holds**: the brief's order, and the batch that a read names, are those of one kernel |
| L20 | A repeated 202 may name a later batch than the first, after a restart or 10,000 batches. | http.md Calls and reads | B4 | **Not broken**; weakens "one answer" | Yes: finding 1 of checks/promises (7b1ec2f) | **The promise holds**: the request was saved by the batch that is named, and its final answer never changes |
| L21 | Refusal begins only within two seconds of losing the majority; earlier requests may be `unknown`. | guarantees.md 5 | B10 | **Not broken**: nothing is confirmed meanwhile | No (423bca6) | **The promise holds**: nothing is confirmed meanwhile, and `unknown` is true. No node can know of a loss at once |
| L22 | A halt is lost if the node crashes before it is synced, or with a wiped or damaged log; the replica then rebuilds itself and serves, unreported. | guarantees.md 5 | B12 | **"Is reported" is broken** in those cases; nothing wrong is served | Yes: chaos and checks/promises both met it (7c1df7e, 65d683e) | **Ended** by the fix of `halt-lost-with-log` for a damaged or old log, and for a crash after the halt was reported. No fix can reach a wiped disk, or a crash before any write: nothing is left of the wrong state, or of the halt |
| L23 | A majority that computes the same wrong result is believed, and replicas are trusted not to lie. | guarantees.md What is assumed; README | B12 | **Not broken**: the brief's faults are crashes and cuts | No (423bca6) | **The promise holds**: the brief's test of divergence is a hash that differs, and its faults are crashes, pauses and cuts |
| L24 | Checksums cover stored bytes only; damage to other memory shows only when it changes a hash or a root. | kernel.md Limits | B12 | **Not broken in the letter**; a view may be computed from such memory | No (8c33b9f) | **Ended** by the fix of `flipped-bit-poisons-history`, as far as history goes. For a view that is computed from damaged memory the promise holds in the letter, since no hash has diverged |
| L25 | With a bare majority and a suspended leader, batch time can be late and then jump, so a timer can be set too early. | guarantees.md What is assumed | B18 | **Not broken**: all replicas agree on the time | Yes: simulator seed 400001658 (294e160) | **The promise holds**: all replicas agree on the time, and no timer fires before the time that it names |
| L26 | Formats are not frozen: a history replays only on the build that wrote it. | guarantees.md 2; README; CHANGELOG | B5 | **Broken across builds**: a history that spans an upgrade of `crank` has no build that is promised to replay it | No (423bca6) | **Ended** by the fix of `old-format-not-refused`, as far as wrong verdicts go: another format is refused by name, so no history spans two. An old history still needs the build that wrote it |
| L27 | Whoever has a majority's keys can rewrite what no receipt covers; an export from the shared store is unsigned; `--quick` and `verify` trust checkpoints. | auditing.md Whom you must trust | B5 | **Not broken** | The last, yes: after a review of the audit code | **The promise holds**: no signature can bind those who hold most of the keys. Forgeries that need less: **Ended** by the fix of `false-summary-restored`, `forged-with-outsiders-keys`, `reopen-excuses-forgery` |
| L28 | An export holds all earlier answers only if each kernel's leader can be reached. | storage.md Exports | B5 | **Not broken**, if the export says so when it is short | No (4ea16bc) | **Ended** by the fix of `export-omits-answers` |
| L29 | Once pruned, the shared store has the only copy of the history, and nobody scrubs it. | storage.md The shared store | B5 | **Not broken** | No (4ea16bc) | The copy is read back just before the last other one is deleted: **Ended** by the fix of `pruned-on-old-comparison`, `shared-folder-away`. A store that rots later is a loss of all copies, which no fix can reach |
| L30 | A cluster restored from an export has lost all that came after the cut. | storage.md Starting again from an export | B2 | **Outside the brief** (all disks lost) | No | **No fix can reach it**: all disks are lost, and with them the batches after the cut |
| L31 | One crank may hold its kernel for about 100 ms, and two vats that bounce a costly message get one such crank in every rotation. | kernel.md Limits | B14 | **Broken**: one vat with such cranks is enough to make its neighbours wait 20 s (`hot-actor-starves-neighbours`) | No (8c33b9f) | Fixed: `first-cranks-starve-neighbours`, `fuel-lasts-minutes`, `hot-actor-starves-neighbours`, `slow-instructions-outlast-fuel`. A crank still runs to its end, and its vat then rests |
| L32 | A flood's kernel is held back for that vat as a whole, and two floods can fill a stream's window. | kernel.md Limits | B14 | **At risk** for traffic that shares the stream or the vat | No (8c33b9f) | **The promise holds**: beside up to six floods on one stream, none of 1,702 calls to another actor took over 0.3 s. A call to the flooded vat itself is pushed back like the flood, and waited for about 4,000 of its 25,000 messages |
| L33 | A vat that floods itself past the runaway limit, or two that flood each other, stay parked until an operator acts. | kernel.md Limits | B6 | **Delivery stops** until then; nothing is lost | No (8c33b9f) | **Ended** by the fix of `firms-park-each-other` below 2,000,000 waiting messages, whatever the quota. Beyond that they still wait for an operator, since vats that multiply their messages must be stopped. They are listed, and nothing is lost |
| L34 | There is no quota on an actor's state, timers or tasks. | kernel.md Limits | none | **Not in the brief**; memory is unbounded | No (8c33b9f) | **Ended** for timers, tasks and results by the fix of `kept-results-exhaust-memory`, `one-relay-exhausts-memory`. Stored state still has no quota, and the brief promises none |
| L35 | A principal within its allowance can slow a kernel, get others refused, and fill disks. | security.md Limits; README | B14 | **Not in the brief**; one firm's token can take the exchange down | Yes: after the attempt to break in (bcc2c0f) | **Still a bug**: `messages-under-way-have-no-bound`. Fixed: `refused-calls-fill-disks` (small refused calls still cost only their share of the rate), `repeats-exhaust-memory`, `unread-answers-fill-memory`, `views-stop-a-kernel` |
| L36 | A node that is cut off goes on accepting a revoked token. | security.md Tokens | none | **Not in the brief** | Yes: after the attempt to break in (403d1e0) | **Ended** by the fix of `suspended-node-honours-revoked-token` for calls and commands, and of `cut-off-door-reads-with-revoked-token` for reads that reach a leader or a follower that hears one. **No fix can reach** a `min_batch` read of a lone replica, or a majority that is cut off from the control plane, since both must serve through an outage |
| L37 | A request to the outside can arrive after its own undo. | outside.md Failure is never half | B3 | **Broken** for effects outside, unless the server remembers revocations | No (70d2868) | **No fix can reach it**: a network may deliver late, so the server must remember the key |
| L38 | A field that was set to its first value is not stored, and follows a later version's first value. | upgrades.md What a new version may change | B2 | **Broken in a corner**: a confirmed write is lost by an upgrade | Yes: a review's failing test (10696a2) | **Ended** by the fix of `first-value-forgotten`, `upgrade-forgets-setting` |
| L39 | After a rollback, a value that old code writes loses what only the new shape could say. | upgrades.md Rolling back | B2 | **Not broken**: the app's own `down` decides | No | **The promise holds**: the app's own `down` says what is kept. Where the system drops a field by itself: Fixed: `old-task-carries-a-value`, `old-task-moves-a-row`, `old-task-wipes-new-field` |
| L40 | A file that cannot be read at all stops the node until it is deleted by hand. | guarantees.md Disks and clocks | none | **Not broken** | Written after a check's findings (65d683e) | **Ended** by the fix of `bad-sector-crash-loop` |
| L41 | The peak load is not held within the project's own target for waits, and was not reached on 320 machines; 1,000 were never run. | README; scale.md; performance.md | B19 | **Not shown** at the brief's size | Yes: they are the results of those runs | **Still not shown.** It is a matter of speed and size, which one machine cannot check |
| L42 | One seed fails for an unknown reason: a command is refused because its module "is not installed". | journal/bugs.md, last entry | B2 | **Unknown** | Yes: seed 77003621 (72f2b53) | **Ended** by the fix of `late-install-drops-next-module` |
| L43 | The check of dependencies' advisories was never run to its end, and the Docker, Kubernetes, systemd and Grafana files were never run. | security.md How this is checked; deploy/README.md | none | **Not in the brief** | No | **The promise holds**: the brief promises nothing of these. They have still not been run |
| L44 | Timers that are due enter their lanes at most 2,048 a batch, for all vats together. | kernel.md One batch | B14 | **Broken**: one actor's timers hold up everybody's for up to 46 s (`timers-starve-neighbours`) | Not looked up | **Ended** by the fix of `timers-starve-neighbours` |
| L45 | A request that would reach a dead kernel through a third is refused only if its first crank locates the far actor. | kernel.md Placement and branches (the CHANGELOG says it of all requests) | B11 | **Not broken in the letter**, until the healthy kernels run out of memory (`requests-pile-up-behind-dead-kernel`) | Yes: it is the fix for trades that piled up, and covers only them | **Ended** by the fix of `healthy-kernel-refuses-all`, `requests-pile-up-behind-dead-kernel`, `trades-pile-up` |
