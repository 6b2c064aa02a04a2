# Journal

Why things are as they are: each problem, the options with their numbers, and the guesses that were wrong. An entry is true of
the day that it was written. [The docs](../docs/README.md) say what is true now.

## Actors and the sandbox

- [Settlement](settlement.md): a trade in five deliveries, and before that in nine, with no actor locked.
- [Handing out rights](handing-out-rights.md): bulk, on demand or no splitting at all; thin funds; busy firms that change.
- [Diffs or journals](tasks-as-diffs-or-journals.md): how a handler that waits is kept.
- [The guest's allocator](guest-allocator.md): what it costs each crank, and leaves in each task.
- [Encoding](encoding.md): why values are CBOR, and why the SDK has its own codec.
- [TypeScript](typescript.md): QuickJS as just another module, types as schemas, and `this` across an await.
- [What a settlement costs in TypeScript](typescript-costs.md): a native codec for plain values, and many calls at once.
- [Awaits](awaits.md): a mark on each method and a counter in the kernel, in place of a flow analysis.
- [Conditions](conditions.md): a wait is a sleep that a write ends early.
- [Cancelling](cancelling.md): a vote down the calls, in which the last to be asked decides.
- [Projects](projects.md): carrying the SDKs, reproducible builds, and reload.
- [The sandbox's accounts](sandbox-accounts.md): where fuel, depth and the marks of writes are kept.
- [The depth limit](depth-limit.md): tripping before the native stack does, for any module.
- [The sandbox's share of a settlement](sandbox-cost.md): what metering costs, tasks that keep their instances, and quicker images.
- [A cache of machine code](code-cache.md): restarts that compile nothing, and why the cache is not in the data folder.
- [Patches to the JavaScript engine](engine-patches.md).
- [Compile bombs](compile-bombs.md): modules that are cheap to send and dear to compile.

## The kernel

- [Transactions](transactions.md): waiting by delivering again, and reads that ask the roots.
- [Time is a read](time-is-a-read.md), [refusals that stand](refusals-that-stand.md) and [forwards with no mark](forwards-with-no-mark.md): what a transaction means.
- [A refusal is a read](refusals-are-reads.md), [cut-offs](cut-offs.md) for those who wait for funds, and [long transactions](long-transactions.md).
- [Waits and budgets](waits-and-budgets.md): letting go by one rule, and judging every queue by its age.
- [Kernels bound their own fences](kernels-bound-their-fences.md): what reads may cost a kernel.
- [Reads at one moment](reads-at-one-moment.md), and [the order of messages at splits](order-at-splits.md).
- [A redo by steps](redo-by-steps.md): each step at its own moment.
- [A generation that inherited the old history](inherited-history.md), and why that was taken back.
- [Format 8](format-8.md), and [its replaced tests](replaced-tests-format-8.md).
- [Converting format 6](converting-format-6.md): rewriting five kinds of record. [Its replaced tests](replaced-tests-format-7.md).
- [Turns and floods](turns-and-floods.md): keeping one actor's backlog from everyone else.
- [Upgrades](upgrades.md): how old tasks and new code share one actor's state.
- [Converting format 5](converting-format-5.md): a kernel's whole state, with its tasks and split actors, by a pure function.
- [Old code and new rows](old-code-and-new-rows.md): the one rule that keeps old code from losing new fields.
- [Optional fields](optional-fields.md): adding one without a migration, under that same rule.
- [Levers](levers.md): what an operator may do to a kernel, and how heat is counted.
- [Failed or stalled](failed-or-stalled.md): when the kernel may say that nothing is left.
- [Fields inside `keep_on_failure`](kept-fields.md): the guess at which fields a Rust step keeps, since deleted.
- [Thin funds on busy machines](thin-funds-on-busy-machines.md): what one late batch did to a thin firm, and to a lock's queue.
- [Refusals at a busy escrow](refusals-at-a-busy-escrow.md): why thin funds stalled transactions, and what the home still does for each trade.
- [Deciding at the hot kernel](hot-fields.md): money in the fields of busy actors, and why waiters wounded each other.
- [Transactions in the Rust SDK](rust-transactions.md): futures that are ready at once, `roll_back`, and the exact rules for steps and joins. [Its replaced tests](replaced-tests-rust-sdk.md).
- [Transactions in TypeScript](typescript-transactions.md): awaits that do not yield, and the exact rules for steps and joins. [Its replaced tests](replaced-tests-typescript.md).
- [Idle steps](idle-steps.md): how a step is known to have changed nothing, and what happens if that is in doubt.
- [The order of undos](order-of-undos.md): why they go out one at a time, and some twice.
- [A stalled request's undos](withheld-undos.md), [repeats after a loss](repeats-after-a-loss.md), and [adding up at a close](adding-up-at-a-close.md).
- [Successors](successors.md): how an undo knows that its actor was destroyed and made anew.
- [Undo](undo.md): why the callee registers it, and what the kernel used to guess.
- [Keeping keys](keeping-keys.md): fifteen minutes of idempotency keys, in little memory.
- [Keys on disk](keys-on-disk.md): a day of them, as pieces of the checkpoint that are written once.
- [Late copies](late-copies.md): a request that outlasts the memory of its key.
- [State outside the checkpoint](hidden-state.md): how we know that there is none.
- [Missed releases](missed-releases.md): a kernel that lacks the code that the others run.
- [Tracking changes](tracking-changes.md): checkpoints that do not stop the cranks.
- [Cold state](cold-state.md): actors as pages, fetching ahead, and what did not help.
- [Finding a row](finding-rows.md): hashes in place of searches, and pauses that were page faults.
- [Tasks, messages and queues](tasks-and-messages.md): a few small gains, and why the large ones are not there.
- [Where a trade's time goes](stalls-of-a-trade.md), and [what a crossing one costs](crossing-trades.md).
- [Reservations](reservations.md): a path for a split actor's scarce assets, and why it was taken out.
- [A trade as one turn](one-turn.md): what the kernel itself spends on a request, and what each cut gained.
- [The cost of a delivery](delivery-cost.md): the profile, and what was gained from it.
- [A shorter path for a delivery](direct-delivery.md): local calls without the queue, live tasks, and fixed headers.
- [The kernel's data path, a second time](kernel-second-design.md): why a fifth is out of reach, and how cost grows with rows and calls.
- [Three other designs for the usual path](three-other-paths.md): stages, a table of accounts and a guest by hand, and the kernel's size.
- [What a settlement adds to the history](history-size.md): the number of batches decides.
- [The guest's side of a settlement](guest-side.md): what each delivery asks of the host, and the tenth that was saved.
- [A leaner guest](lean-guest.md): a nursery, less decoding and cheaper asks, and why a call still has its own instance.
- [Plain codecs](plain-codecs.md): the same bytes without serde, why not a positional layout, and what a call costs in the guest.
- [What filled the modules](module-size.md): schemas that are now derived when an app is built.

## Replicas

- [Asking the cluster how far a kernel had got](asking-the-cluster.md).
- [Raft without ticks](raft-without-ticks.md): how much of raft-rs to use.
- [Batch time](batch-time.md): whose clock a batch follows.
- [The door](the-door.md): when a node may say `refused`.
- [Combined reads](combined-reads.md): adding up a split actor without a snapshot, and sharing the work.
- [Restarts and builds](restarts-and-builds.md): why no build can change a released result, and what a restart costs.
- [Upgrading a cluster](upgrading-a-cluster.md): the old program on isolated copies, and old segments wrapped in new ones.
- [Running ahead](running-ahead.md): whether to run a batch before it is committed.
- [One rule of admission](admission.md): credits, fair turns and the time that a queue takes to drain.
- [After a surge](after-a-surge.md): four ways in which load outlasted its cause.
- [Overload](overload.md): refusing before the log, and finishing before starting.
- [A flood's neighbours](floods-and-neighbours.md): why fair turns were not enough.
- [Failover](failover.md): failed nodes, restarts and idleness, as measured.
- [Slow leaders](slow-leaders.md): signs of a slow or silent machine that load does not produce.
- [Rejoining](rejoin.md): why every start is taken for a loss of memory.
- [Taking a node's place](taking-a-place.md): when a copied folder counts as a move.
- [A failed workflow sends all its undos or none](all-undos-or-none.md): why the mark is one bit, and what `compensated` says.
- [New fields belong to the key](new-fields-belong-to-the-key.md): why the kernel follows no copies. [The tests that these two replaced](replaced-tests-workflows.md).
- [Identity is never inferred](identity.md): why a move and a lost disk are orders, and the store judges nobody. [Its replaced tests](replaced-tests-identity.md).
- [The shared store as a witness](the-store-as-witness.md): how two sides that share no peer learn of each other.
- [The model check of rejoining](rejoin-model.md): its scenarios, and the harm that each rule prevents.
- [Changing members](membership.md): a log that names them, and a replica that may have forgotten.
- [Reopening](reopening.md): going on after committed batches were given up.
- [One recovery](recovery.md): why the vouch gave way to a cut and a redo. [Its replaced tests](replaced-tests-recovery.md).
- [Sites](sites.md): one table of seats, standbys with a logged bound, and why a trade still takes three round trips.
- [The redo's order and speed](redo-order-and-speed.md): the logical clock, debits that wait for just enough credits, and files that go with the report.
- [The control plane](control-plane.md): where the map lives, who is alive, founding once and moving little.
- [Founding](founding.md): why a new cluster takes `crank init`, and seeds under other names.

## Disks

- [Log recovery](log-recovery.md): telling a torn tail from a damaged log.
- [Checkpoint layers](checkpoint-layers.md): small pieces, written only once agreed.
- [Slow archives](slow-archives.md): bounding segments and logs when one archive stands still.
- [Slow seconds](slow-seconds.md): checkpoints and merges that fell together, and how they are spread.
- [Housekeeping](housekeeping.md): the roofline of checkpoints and history, the log's rewriting, and spreading work over time.
- [The peak on one machine](the-peak-on-one-machine.md): where its CPU goes, the state root, and priorities that lost.
- [When memory runs out](memory-limits.md): measuring the process, and three levels in the log.
- [Sharing a node's memory](sharing-memory.md): kernels count what each principal stores, and nodes name whom to refuse.
- [Exports](export.md): what one holds, where it is cut, and how many bytes a settlement takes.
- [Explaining](explaining.md): parallel replay, the proof of streams, traces without an index, and what-if.
- [Signatures](signatures.md): a second chain, and gathering a majority's word for it.
- [The shared store](shared-store.md): history in S3, off the request's path, and starting again from it.
- [The tail by parts](tail-by-parts.md): why the latest batches in the shared store lie in a few merged files.

## The server

- [The shell](the-shell.md): its threads, its allocator and its panics.
- [Threads and wake-ups](threads-and-wake-ups.md): what a batch costs outside the kernel.
- [The optimiser](the-optimiser.md): running optimised guests while fuel still bounds their time.
- [Compiler options](compiler-options.md): what link-time and profile-guided optimisation gain, and what they cost a build.
- [Peer connections](peer-connections.md): few packets, and noticing a dead peer at once.
- [Where the time goes](where-the-time-goes.md): how the limit moved after split firms, and what is left.
- [The peak, the hard loads and the faults at full size](full-size-runs.md): where the time goes now, what each change gained, and that reads halve saturation.
- [What a batch costs a leader](rides-and-bytes.md): ways for streams, compression, and passing batches on.
- [Reads that wait](reads-that-wait.md), and [one budget](one-budget.md) at the leader.
- [Returns and starts](returns-and-starts.md), and whether moving the lead helps.
- [Rounds in passing](rounds-in-passing.md): fewer wake-ups, and the CPU outside the kernel.
- [Where the time goes on 320 machines](time-on-320-machines.md): the limit, what the machines spend, why the last are last, and where it collapses.
- [The beat](the-beat.md): when batches are cut, the end of the couriers, fewer hand-offs, and slow machines that lead.
- [A leader's packets](carriers.md): streams that ride with batches, eight designs on 320 machines, and a collapse made of reads.
- [Packets](packets.md): what one costs a small machine, three designs for streams, and time that hosts take.
- [Hops](hops.md): the path of a slow settlement, eight designs measured in one run, and elections that never end.
- [The cost of a batch](cost-of-a-batch.md): followers on standby, fewer polls and wake-ups, and the memory of 1,024 kernels.
- [Streams at scale](streams-at-scale.md): pacing against couriers on 320 machines, and how the bottleneck moved.
- [JSON at the door](json-at-the-door.md): what is decided before a request reaches a kernel.
- [Feeds and look-ups](feeds-and-look-ups.md): an index without a replay, and one cursor for all kernels.
- [Checking closes and feeds](checking-closes-and-feeds.md): what an independent check recorded under faults, and its three bugs.
- [The world outside](the-world-outside.md): cursors that outlive leaders, and calls with one answer.
- [Whose events](whose-events.md): a destroyed actor's guard, and a name that is used again.
- [Handing an index over](handing-an-index-over.md): to a peer, and across an upgrade. [Replaced tests](replaced-tests-closes-and-feeds.md).
- [What a close checks](what-a-close-checks.md): amounts in fields, and reads beside open transactions.
- [Closing the day](closing-the-day.md): a cut that packets carry, and knowing that no trade is open.
- [The peak on small machines](the-peak-on-small-machines.md): rehearsals on 40 machines, and what sets their p99.
- [The console](the-console.md): a p99 that adds up across nodes, and 320 of them on one screen.
- [Addresses](addresses.md): keeping to one cluster, through tunnels, proxies and silent nodes.
- [What a request costs at the edges](cost-at-the-edges.md): the generator, the server's HTTP, and the three clients.
- [One feed for an app, and sinks](sinks.md): Postgres exactly once, and which client for Kafka.
- [Questions in SQL](sql.md): DuckDB as a child, at a cut that only reads the cluster.
- [A settlement's cost outside the kernel](outside-the-kernel.md): shards that share a thread, cheaper packing, and a generator without futures.
- [Five clients](five-clients.md): Go and Java, the table of cases, generated clients, and what each costs.
- [Sign-on](sign-on.md): an OpenID Connect issuer's tokens, its keys, and its outages.
- [Spans across kernels](opentelemetry.md): following a request for OpenTelemetry, outside the history.
- [When a client sends again](client-retries.md): the retry throttle, and leaving a silent leader.
- [Clients](clients.md): when a library may say "refused", and what HTTP libraries do to a request.
- [Who is let in](who-is-let-in.md): where the keys live, signed tokens, and limits that cannot be turned against others.
- [Packages](packages.md): one folder packed three ways, and the console under `cargo install`.
- [Two readiness probes](readiness.md): why a load balancer and an operator ask different questions.
- [Size limits](size-limits.md): each fits the next, and a leader that gets nowhere steps down.

## Evidence

- [Judging transactions from outside](scribes.md).
- [The promises that were weakened](weakened-promises.md): which are kept again, and which have a proof that they cannot be.
- [oracle](oracle.md): how random transactions are judged, what that found, and which planted bugs it finds.
- [Bugs](bugs.md): the early ones, and what found each. Later ones have [a file each](bugs/README.md).
- [What the fixes cost](what-the-fixes-cost.md): speed, and the formats that changed.
- [Metrics](metrics.md): timing a node that has no clock, and alerts that cannot be silent by mistake.
- [The simulator](simulator.md): knowing what is true without asking the nodes.
- [The test kit](test-kit.md): an author's own test, in another process, directing one seed.
- [Calls that still run](running-calls.md): 202 at the time limit, and how clients wait on.
- [Chaos](chaos.md): judging a real cluster from outside, and the long runs.
- [Checking the promises again](checking-the-promises.md): the requests and faults that the independent check had left out, and its runs.
- [Verdicts on the first list of promises](promise-verdicts.md): the bugs that broke each, and where the documents promised less than the brief.
- [Results of the independent check](promise-check-results.md): its last full runs.
- [Real processes](testing-real-processes.md): tests that mean the same on 32 idle cores as on two busy ones.
- [The time that the tests take](test-time.md): running side by side, and compiling each module once.
- [The kernel's tests](testing-the-kernel.md): knowing that they can fail.
- [The escrow in the kernel](the-kernels-escrow.md): one copy of the protocol, and splits that do not feed an overload.
- [A split's shares in one table](shares-in-one-table.md): no row for an asset until a branch uses it; what thin funds and moving firms still cost.
- [Thin funds and moving firms](scarce-assets.md): why a firm that is short stays whole, and what a sixth of the contracts cost.
- [Transfers, and waiting for funds](transfers.md): a two-phase commit among tasks, and lines that cannot livelock.
- [The escrow's model](escrow-model.md): every order of events for a small split actor.
- [A split actor after lost batches](escrow-recovery.md): one merge that trusts no record.
- [Segments that were given up](given-up-segments.md): history is what joins the checkpoint.
- [Fuzzing](fuzzing.md): reaching what is behind a checksum.
- [Breaking in](break-in.md): an independent attempt, what held and what did not.
- [Did the fixed bugs stay fixed?](rerunning-reproductions.md): every reproduction run again, and those that passed for the wrong reason.
- [Replaced tests](replaced-tests.md): fault tests that were changed after they failed, and the checks of those changes. [The early ones](replaced-tests-early.md) and [those of the first fixes](replaced-tests-first-fixes.md) have pages of their own. So has [one of clean stops](replaced-tests-clean-stops.md).
- [A second reading of the changed tests](second-reading-of-the-tests.md): which are weaker, and which assumptions had no proof.
- [The load generator](load-and-checker.md): timing without flattery, and checking every answer.
- [Small machines on one large one](rig.md): a share of a core and a delay for each node, and what that shows.
- [The first ten minutes](first-ten-minutes.md): two apps written from the docs alone, and every stumble.
- [A trial of the packages](package-trial.md): an upgrade, an audit across it, and two apps, from the manual alone.
- [The first version](first-version.md): the figures that later work is measured against.
- [The figures of earlier builds](earlier-figures.md), [those up to format 7](figures-up-to-format-7.md), and [the first runs on 320 machines](first-runs-on-320-machines.md).

[third-rules.md](third-rules.md) says how clusters come to run under the latest rules.
