# One file for each bug

Each says how the bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. [bugs.md](../bugs.md) has earlier ones, and
[the README](../../README.md#known-issues) lists those that are open.

A file's name begins with its K number, if it has one. These have no file of their own: [K15 and K112](k14-text-key-pays-twice.md), [K17](repair-of-plain-await-pays-twice.md), [K31](waiting-task-written-off.md),
[K51](no-reopening-in-mid-move.md), [K80](trace-omits-confirmed-cancel.md) and [K127](k126-old-majority-goes-on.md).

## Fixed, or shown to be no bug

- [answered-request-runs-again](answered-request-runs-again.md): After a vouch, a request that its client had seen end took effect otherwise, with no incident.
- [answered-without-a-gap](answered-without-a-gap.md): After a vouch that found no gap, a request ended otherwise than its client was told, with no incident.
- [archive-open-to-all](archive-open-to-all.md): A secure node's archive folder was readable by all.
- [archive-waits-for-control-plane](archive-waits-for-control-plane.md): Nothing was archived until the control plane had named the store.
- [backup-drill-stops-cluster](backup-drill-stops-cluster.md): Starting copies of the data folders stopped the live cluster.
- [bad-sector-crash-loop](bad-sector-crash-loop.md): One unreadable file made a node exit at every start.
- [balance-never-had](balance-never-had.md): A read of a busy firm showed cash that it never had.
- [balance-out-of-fuel](balance-out-of-fuel.md): A firm that could be read whole could not be read once it had split.
- [branch-timer-fires-after-destroy](branch-timer-fires-after-destroy.md): A timer at a former branch fired after its actor was destroyed.
- [branch-timer-outlives-destroy](branch-timer-outlives-destroy.md): A timer that was set at a branch changed the actor's successor.
- [branches-starve-their-home](branches-starve-their-home.md): A sold-out actor could not be restocked while its branches flooded it.
- [build-ships-stale-module](build-ships-stale-module.md): `crank build` handed over an old module as new.
- [byte-order-mark-refused](byte-order-mark-refused.md): Files with a byte order mark were refused, and such a signing key was replaced.
- [calls-to-hot-actor-fill-the-queue](calls-to-hot-actor-fill-the-queue.md): Clients' calls to one slow actor had its neighbours' calls refused.
- [chaos-repeats-expired-keys](chaos-repeats-expired-keys.md): A slow chaos run could repeat a call whose key had expired.
- [client-says-refused-after-effect](client-says-refused-after-effect.md): The Python and TypeScript clients called a settled trade refused.
- [clients-repeat-timeouts-at-once](clients-repeat-timeouts-at-once.md): The Python and TypeScript clients repeated a call at once after a full node's timeout.
- [clients-starve-peers](clients-starve-peers.md): Eight connections with no token stopped consensus.
- [close-misses-a-credit](close-misses-a-credit.md): A close succeeded while cash was on its way to another actor.
- [conflict-taken-for-written](conflict-taken-for-written.md): A write that S3 refused with 409 counted as done.
- [connecting-bound-by-request-timeout](connecting-bound-by-request-timeout.md): A client with a short request timeout could not reach a slow cluster.
- [console-forgets-key](console-forgets-key.md): The console applied a call twice, or called it refused, after it had ended unknown.
- [console-orders-have-no-key](console-orders-have-no-key.md): The console sent a resume or a rollback without a key.
- [copied-key-called-refused](copied-key-called-refused.md): A call whose key was handed on as text was called `refused` after it took effect.
- [courier-stops-silently](courier-stops-silently.md): Nodes stopped archiving in silence when the store had lost a segment.
- [crank-call-says-refused-but-settled](crank-call-says-refused-but-settled.md): `crank call --key` called a settled trade refused.
- [cursor-after-restore](cursor-after-restore.md): A cursor from before a restore skipped new events.
- [cut-off-door-reads-with-revoked-token](cut-off-door-reads-with-revoked-token.md): A revoked token read through a node that had missed the revocation.
- [cut-off-follower-says-serving](cut-off-follower-says-serving.md): A follower that was cut off said `serving`, however far behind it was.
- [damaged-tail-ignored](damaged-tail-ignored.md): An export took a damaged tail for none.
- [data-folder-stays-open](data-folder-stays-open.md): A node that was made secure later kept an open data folder.
- [dead-cluster-pages-nobody](dead-cluster-pages-nobody.md): A dead cluster raised no critical alert.
- [dead-letter-pushed-out](dead-letter-pushed-out.md): Others' failures pushed a dead letter out.
- [dead-plus-restart](dead-plus-restart.md): With one machine dead, a restart of another kept a kernel shut.
- [decision-hides-a-later-call](decision-hides-a-later-call.md): A look-up gave an earlier call's outcome for a key that had been used again.
- [deep-frames-stop-kernel](deep-frames-stop-kernel.md): A recursion overflowed the native stack, and every replica halted.
- [demoted-member-says-serving](demoted-member-says-serving.md): A member that came back said `serving` before it knew of its demotion.
- [deploys-leave-memory-behind](deploys-leave-memory-behind.md): Each deploy left memory behind.
- [deposit-half-made](deposit-half-made.md): In Rust, a deposit that failed had added some of its amounts.
- [deposit-overflows](deposit-overflows.md): A small deposit at a split actor "would overflow".
- [derived-field-not-stored](derived-field-not-stored.md): A field that was set to the value that its migration derives was not stored.
- [destroy-with-open-hold](destroy-with-open-hold.md): An actor that was destroyed with a hold open let its successor overspend.
- [dev-memory](dev-memory.md): An idle node kept the compiler's threads and their memory.
- [discarded-letter-runs](discarded-letter-runs.md): A dead letter ran after it was discarded.
- [double-vouch-repeats-work](double-vouch-repeats-work.md): After a vouch for two kernels, a third made one request's step twice.
- [double-vouch-stalls-new-work](double-vouch-stalls-new-work.md): After a vouch for two kernels, new messages between them were given up.
- [doubts-outlive-their-keys](doubts-outlive-their-keys.md): A long `tidewater load` asked for an unknown outcome only after its key had expired.
- [drain-ends-before-handover](drain-ends-before-handover.md): A drain ended while its node had the only copy of some history.
- [eager-retries-never-open-a-stream](eager-retries-never-open-a-stream.md): A principal that retried faster than its rate could never open a stream.
- [early-retry-pays-twice](early-retry-pays-twice.md): A repair that failed at once made the next one pay twice after a vouch or a restore.
- [early-undo-at-split-actor](early-undo-at-split-actor.md): An undo that stood before its change left an effect behind a `failed` at a split actor.
- [edited-profile-crashes-compiler](edited-profile-crashes-compiler.md): `cargo xtask build` crashed the compiler.
- [empty-key-joins-calls](empty-key-joins-calls.md): An empty key made two calls one.
- [empty-receipts-pass](empty-receipts-pass.md): An audit against an empty receipts file passed.
- [erased-on-late-news](erased-on-late-news.md): An erasure deleted a segment that the shared store had lost, if its replica was behind.
- [erased-on-old-comparison](erased-on-old-comparison.md): A replica that was erased deleted segments which it had not read back.
- [events-end-early](events-end-early.md): A slow reader's events ended early, and looked complete.
- [events-gap-from-empty-feed](events-gap-from-empty-feed.md): A consumer that had connected to an empty feed skipped events in silence.
- [events-held-by-proxy](events-held-by-proxy.md): Behind nginx, events and the Rust client's calls never arrived.
- [evidence-lost-at-a-kill](evidence-lost-at-a-kill.md): A replica that was killed just after it halted lost its evidence.
- [export-omits-answers](export-omits-answers.md): A signed export lacked a request that was older than its `as_of`.
- [failed-deposit-sends-an-undo](failed-deposit-sends-an-undo.md): In Rust, a deposit that failed could have an undo sent for a change that was never made.
- [failed-deposit-stalls](failed-deposit-stalls.md): In Rust, a deposit that failed made its handler's later failure a stall.
- [failed-vouch-stops-kernel](failed-vouch-stops-kernel.md): A vouch that had failed took effect later, on a healthy kernel.
- [false-books-are-added-up-free](false-books-are-added-up-free.md): A guest could have the kernel read long rows for next to no fuel.
- [false-summary-restored](false-summary-restored.md): A checkpoint with a false summary passed replay and was restored.
- [fast-clock-hides-late-command](fast-clock-hides-late-command.md): A fast clock let a late resume lift a later pause.
- [firms-park-each-other](firms-park-each-other.md): With a low quota two firms parked each other for good.
- [first-cranks-starve-neighbours](first-cranks-starve-neighbours.md): One costly message to each of many vats makes a newcomer wait for them all.
- [first-lost-batch-believed](first-lost-batch-believed.md): After a vouch, a reply from the first lost batch was believed, with no incident.
- [first-refusal-comes-late](first-refusal-comes-late.md): The first refusal without a majority came after over two seconds.
- [first-url-blocks-commands](first-url-blocks-commands.md): Operators' commands stopped at a frozen first URL.
- [first-value-forgotten](first-value-forgotten.md): A field that was set to its first value took the next version's.
- [flapping-links](flapping-links.md): Trades waited for over five seconds while a leader's links came and went.
- [flipped-bit-poisons-history](flipped-bit-poisons-history.md): A bit that flipped in one replica's memory became history.
- [follower-read-passes-fence](follower-read-passes-fence.md): A read of a split actor showed an amount that it never had, once a client had read from a follower.
- [force-remove-kills-kernel](force-remove-kills-kernel.md): A forced removal took a kernel's majority for good.
- [forged-with-outsiders-keys](forged-with-outsiders-keys.md): Nodes that never held a kernel could sign for its history.
- [former-branch-changes-destroyed-actor](former-branch-changes-destroyed-actor.md): A handler at a former branch changed an actor that was destroyed.
- [former-member-halts-after-vouch](former-member-halts-after-vouch.md): A node that had given a kernel up could not take it again after a vouch.
- [former-member-keeps-gap-open](former-member-keeps-gap-open.md): Replicas waited for ever for lost history from a former member.
- [forwarded-results-pass-lower-quota](forwarded-results-pass-lower-quota.md): A quota that was lowered on one kernel did not bound the results that others sent it.
- [forwarded-results-pass-quota](forwarded-results-pass-quota.md): Results from another kernel went beyond their quota.
- [fresh-command-called-overtaken](fresh-command-called-overtaken.md): A new command was refused as overtaken, long after its node had been stopped.
- [fuel-lasts-minutes](fuel-lasts-minutes.md): One crank's fuel lasted for minutes.
- [full-disk-never-pruned](full-disk-never-pruned.md): A disk that was quite full was not pruned when the shared store returned.
- [full-disk-stops-an-erasure](full-disk-stops-an-erasure.md): A replica that left a node with a full disk left its history there.
- [full-disks-look-well](full-disks-look-well.md): The status looked well while full disks refused every call.
- [gap-never-cuts-log](gap-never-cuts-log.md): A kernel whose history has a gap never cuts its log.
- [gap-stops-healing](gap-stops-healing.md): A kernel with a gap in its history could not replace a dead member.
- [generic-variant-misread](generic-variant-misread.md): In Rust, a variant of a generic untagged enum arrived as another.
- [given-up-history-deleted](given-up-history-deleted.md): Segments of a past that was given up were deleted.
- [given-up-history-erased-at-a-move](given-up-history-erased-at-a-move.md): History that a vouch gave up was deleted when its replica moved away.
- [guess-refunds-failed-charge](guess-refunds-failed-charge.md): A read before two charges got a declined charge refunded.
- [given-up-results-come-back](given-up-results-come-back.md): A kernel stayed halted for good after `--give-up-results-of`.
- [halt-lost-with-log](halt-lost-with-log.md): A diverged replica served again if its log lost the halt.
- [hash-map-fakes-an-effect](hash-map-fakes-an-effect.md): A call that changed nothing counted as an effect, so its undo made money.
- [hashes-drift-across-formats](hashes-drift-across-formats.md): After an upgrade, a request that a vouch had given up was not recognised, and some calls to the outside had other keys.
- [healthy-kernel-refuses-all](healthy-kernel-refuses-all.md): Calls that waited for a dead kernel made a healthy one refuse unrelated trades.
- [hidden-i128-builds](hidden-i128-builds.md): In Rust, a 128-bit integer that serde cannot read was deployed.
- [hidden-variant-misread](hidden-variant-misread.md): In Rust, an untagged variant that an alias hid arrived as another.
- [history-outruns-scrub](history-outruns-scrub.md): A history that grew fast outran the scrub.
- [hold-granted-after-vouch](hold-granted-after-vouch.md): A home granted a hold to a task that had been written off.
- [hold-open-for-ever](hold-open-for-ever.md): The hold of a task that was written off could never be spent again.
- [hold-stalls-later-refusal](hold-stalls-later-refusal.md): After any hold, a plain refusal at a split actor stalled.
- [hot-actor-starves-neighbours](hot-actor-starves-neighbours.md): A flood of costly messages made the neighbours wait for seconds.
- [hundred-repairs](hundred-repairs.md): One retry that came too early ended all repair of a task with 100 failed undos.
- [hung-copy-waits](hung-copy-waits.md): A dead replica was not replaced if its successor's copy hung.
- [idle-order-overtakes-nothing](idle-order-overtakes-nothing.md): An order that changed nothing was undone by an earlier one.
- [idle-undo-covers-next-call](idle-undo-covers-next-call.md): The undo of a step that changed nothing was taken for the next call's.
- [idle-write-taken-for-torn](idle-write-taken-for-torn.md): Damage to an idle node's last write was taken for a torn tail.
- [join-secret-read-once](join-secret-read-once.md): A node went on showing a join secret that had been replaced.
- [kept-results-exhaust-memory](kept-results-exhaust-memory.md): Kept results had no bound.
- [kept-versions-slow-deploys](kept-versions-slow-deploys.md): With many large versions that had to be kept, each deploy stopped a kernel for seconds.
- [key-dated-hours-ahead](key-dated-hours-ahead.md): A UUIDv7 that was dated hours ahead was admitted again after a vouch.
- [last-issuer-drains-away](last-issuer-drains-away.md): The last seed with the authority's key was removed.
- [late-body-called-bad](late-body-called-bad.md): A sound request was called bad because its node had been paused.
- [late-command-undoes-later-one](late-command-undoes-later-one.md): A command that had waited undid a later one.
- [late-install-drops-next-module](late-install-drops-next-module.md): A late install dropped the module that waited for its release.
- [late-letter-dropped-with-flood](late-letter-dropped-with-flood.md): A dead letter that came amid a flood from many senders was dropped.
- [late-vouch-loses-requests](late-vouch-loses-requests.md): A vouch that arrived in a later outage gave up confirmed requests.
- [leader-cut-off](leader-cut-off.md): A leader that only its followers could reach was of no use to other nodes.
- [leader-without-store](leader-without-store.md): If only the leader had lost the shared store, the backup stood still.
- [leaderless-export-passes](leaderless-export-passes.md): An export of a kernel without a leader passed, though it might lack answers.
- [leaders-never-met](leaders-never-met.md): Trades hung while the link between two leaders was cut, if one of them was new.
- [leaders-never-stay](leaders-never-stay.md): While followers loaded behind a cut link, the lead changed hands every two seconds.
- [learn-cash-without-a-trade](learn-cash-without-a-trade.md): A firm learned another's cash from rejections.
- [letter-dropped-with-its-senders](letter-dropped-with-its-senders.md): A dead letter is dropped because others came by way of the same actor.
- [list-read-as-struct](list-read-as-struct.md): In Rust, a client's list arrived as an earlier variant that holds a struct.
- [listing-order-splits-replicas](listing-order-splits-replicas.md): After a vouch, a replica that had restarted listed incidents in another order.
- [listing-stalled-takes-gigabytes](listing-stalled-takes-gigabytes.md): Listing the stalled tasks took gigabytes.
- [listing-takes-a-requests-room](listing-takes-a-requests-room.md): A vouch that lost nothing made a request stall, by listing it.
- [locked-bucket-takes-nothing](locked-bucket-takes-nothing.md): A bucket with an object lock took no history.
- [log-files-never-freed](log-files-never-freed.md): A node that restarted often never freed a log file.
- [lone-flip-waits-for-ever](lone-flip-waits-for-ever.md): A lone replica waited for ever for an intact copy of a batch.
- [long-manifest-stops-kernel](long-manifest-stops-kernel.md): A manifest with very many methods stopped a kernel at each deploy.
- [long-node-number-stops-peers](long-node-number-stops-peers.md): A node that joined after a vouch for the control kernel made its peers crash.
- [lossless-vouch-lists-requests](lossless-vouch-lists-requests.md): A vouch that lost nothing listed requests that never call the outside.
- [lost-destroy-revives-a-timer](lost-destroy-revives-a-timer.md): After lost batches, a destroyed actor's timer changed its successor.
- [lost-trade-has-no-incident](lost-trade-has-no-incident.md): After a vouch, one leg of a trade stood, and no incident named it.
- [lost-verdict-outlives-copy](lost-verdict-outlives-copy.md): A segment still counted as lost after a copy had turned up.
- [message-hides-early-undo](message-hides-early-undo.md): A one-way message hid that an undo stood before its change.
- [migration-fails-a-message](migration-fails-a-message.md): A message failed only because its rows had to be converted.
- [missed-release-strands-state](missed-release-strands-state.md): A message ran on a module whose release the kernel had missed, and left state that nothing could read.
- [mixed-keys-unsendable](mixed-keys-unsendable.md): In Rust, a client cannot send number keys beside string keys that spell numbers.
- [narrowed-behind-a-checked-value](narrowed-behind-a-checked-value.md): In Rust, an upgrade can narrow keys and strings that stand behind a value which checks itself.
- [narrowed-in-a-hidden-variant](narrowed-in-a-hidden-variant.md): In Rust, an upgrade could narrow a key or a string in one of two like variants.
- [nested-keys-narrowed](nested-keys-narrowed.md): An upgrade could narrow keys and strings inside a tagged or flattened struct, or drop a variant that is a key.
- [new-feed-has-expired](new-feed-has-expired.md): A feed from its very first event got 410 on a new cluster.
- [new-kernel-on-full-disk](new-kernel-on-full-disk.md): A node that was given a kernel while its disk was full exited at every start.
- [news-of-a-loss-is-lost](news-of-a-loss-is-lost.md): After vouches for two kernels, a call took effect twice and nothing was listed.
- [news-of-a-loss-pushes-out-first-run](news-of-a-loss-pushes-out-first-run.md): The packet that told of a loss pushed out the message that it had to find.
- [no-time-for-good](no-time-for-good.md): A leader forgot the time, cut no batch again, and said that it served.
- [number-keys-drop-a-field](number-keys-drop-a-field.md): In Rust, number keys could make a part of an argument or a reply vanish.
- [number-keys-read-as-fields](number-keys-read-as-fields.md): In Rust, a client's map with number keys arrived as an earlier variant that holds a struct.
- [number-keys-unsendable](number-keys-unsendable.md): In Rust, no client could send a map with number keys inside a tagged enum.
- [old-format-not-refused](old-format-not-refused.md): Data of an older format was taken for damaged, or false.
- [old-split-app-runs-wrongly](old-split-app-runs-wrongly.md): A split app that was built earlier was deployed, and ran a destroyed actor's timer.
- [old-task-carries-a-value](old-task-carries-a-value.md): A row that an old task carried out of its map, or swapped, lost its new fields.
- [old-task-copies-then-removes](old-task-copies-then-removes.md): An old task could still lose a row's new fields, if it copied the row first or found no room for its result.
- [old-task-held-for-other-work](old-task-held-for-other-work.md): An old task that takes a row out, does other work and puts it back pauses its vat.
- [old-task-lists-two-refunds](old-task-lists-two-refunds.md): An old task's incident listed two refunds for one charge, and did not say that none was sent.
- [old-task-moves-a-row](old-task-moves-a-row.md): A row that an old task moved lost the fields of the new version.
- [old-task-moves-and-blanks](old-task-moves-and-blanks.md): A frozen card that an old task moved arrived thawed.
- [old-task-swaps-rows](old-task-swaps-rows.md): Rows that an old task swapped, or copied before an await, got the wrong new fields.
- [old-task-sweeps-a-row-away](old-task-sweeps-a-row-away.md): An old task that never ends could carry a changed row off without its new fields.
- [old-task-wipes-new-field](old-task-wipes-new-field.md): An old task wiped a field that new code had written.
- [one-full-disk-stops-healing](one-full-disk-stops-healing.md): One node with a full disk stopped all healing.
- [one-relay-exhausts-memory](one-relay-exhausts-memory.md): Waiting tasks and timers had no quota.
- [orders-report-falsely](orders-report-falsely.md): Operators' commands said what was not so.
- [ordinary-schemas-refused](ordinary-schemas-refused.md): An app with a map of structs under number keys, or with a tagged struct, could not be upgraded.
- [outbound-quota-stalls-undo](outbound-quota-stalls-undo.md): Someone else's slow calls kept a refund from being sent.
- [overload-answers-nobody](overload-answers-nobody.md): An overloaded kernel ran every call too late, and answered none.
- [own-flood-fails-a-request](own-flood-fails-a-request.md): A request failed midway for a flood by its own principal.
- [own-floor-never-falls](own-floor-never-falls.md): A voter waited for a demoted member, though the other voter had caught up.
- [panic-loses-archive-orders](panic-loses-archive-orders.md): A panic made an archive forget orders that are given only once.
- [pause-while-reopened-splits-replicas](pause-while-reopened-splits-replicas.md): A pause that came just after a vouch left state that no checkpoint held.
- [paused-firm-trades-on](paused-firm-trades-on.md): A paused firm went on spending.
- [paused-mid-merge-unreadable](paused-mid-merge-unreadable.md): A firm that was paused while it merged could not be read.
- [paused-node-applies-twice](paused-node-applies-twice.md): A trade that waited at a paused node settled twice.
- [paused-through-a-vouch-unreadable](paused-through-a-vouch-unreadable.md): A split actor that was paused through a vouch could not be read.
- [pipelined-trade-settles-twice](pipelined-trade-settles-twice.md): A trade that waited behind other requests settled twice.
- [place-outlives-its-request](place-outlives-its-request.md): A wait with a short deadline is refused behind a request that has just ended.
- [plain-enum-variant-misread](plain-enum-variant-misread.md): In Rust, a variant of an untagged enum without `#[data]` can come back as another.
- [pooled-home-overspends](pooled-home-overspends.md): After a vouch, a home in a pool spent what its branches had spent.
- [prompt-command-overtaken](prompt-command-overtaken.md): A command that followed an answer at once was refused as overtaken.
- [pruned-on-old-comparison](pruned-on-old-comparison.md): Replicas deleted a segment on a comparison that was long past.
- [put-off-timeout-forgets-doubt](put-off-timeout-forgets-doubt.md): After a vouch, a timeout that was put off left its request unlisted.
- [put-off-timers-never-give-way](put-off-timers-never-give-way.md): Timers that were put off waited for ever, and a sleeper did not wait at all.
- [python-client-crosses-answers-after-fork](python-client-crosses-answers-after-fork.md): After a fork, the Python client gave a call another call's answer.
- [python-call-sent-by-a-worker-refused](python-call-sent-by-a-worker-refused.md): A Python `Call` that a worker had sent was called `refused` by its maker.
- [quotas-lose-a-change](quotas-lose-a-change.md): Of two changes of quotas, one was lost.
- [quoted-key-settles-twice](quoted-key-settles-twice.md): A UUIDv7 in a quoted header settled twice.
- [read-error-cuts-log](read-error-cuts-log.md): One read error at a start cut synced writes off the log.
- [recalls-chase-each-other](recalls-chase-each-other.md): An affordable change of a split actor was never decided while others traded.
- [recalls-outlast-their-split](recalls-outlast-their-split.md): Refused changes left an actor unreadable for good.
- [recount-too-large](recount-too-large.md): An actor with a long history of assets cannot be read while it recovers.
- [recursive-enum-too-intricate](recursive-enum-too-intricate.md): An enum that holds itself in several variants could not be changed at all.
- [referral-proves-a-loss](referral-proves-a-loss.md): A kernel went on without confirmed batches, though a running replica had heard of them.
- [refusal-late-after-resignation](refusal-late-after-resignation.md): With few calls, the first refusal without a majority comes after over two seconds.
- [refused-calls-fill-disks](refused-calls-fill-disks.md): Refused calls filled the disks.
- [refused-for-expired-keys](refused-for-expired-keys.md): A quiet kernel refused requests for keys that had all expired.
- [removal-forgets-last-copy](removal-forgets-last-copy.md): A node was removed while it had the only copy of some history.
- [removal-loses-the-other-nodes](removal-loses-the-other-nodes.md): A removal that had succeeded was reported as failed.
- [removed-node-comes-back](removed-node-comes-back.md): A removed node came back through a node that had missed its removal.
- [removed-node-dismisses-all](removed-node-dismisses-all.md): A removed node could put any node out of its place for good.
- [removed-node-heard-through-relay](removed-node-heard-through-relay.md): A removed node was heard through a relay.
- [removed-node-poses-as-control-leader](removed-node-poses-as-control-leader.md): A removed node could hand a stale node a map by posing as the control leader.
- [removed-node-renews](removed-node-renews.md): A seed that had missed a removal renewed the removed node's certificate.
- [removed-node-revives-replaced-disk](removed-node-revives-replaced-disk.md): A removed node could put a replaced disk back in its place.
- [removing-seeds-ends-cluster](removing-seeds-ends-cluster.md): Removing the seeds ended a secure cluster some weeks later.
- [reopen-excuses-forgery](reopen-excuses-forgery.md): A reopening excused any forgery on its kernel's streams.
- [reopening-waits-behind-a-cut-link](reopening-waits-behind-a-cut-link.md): A reopened kernel waited for as long as one link was cut.
- [repair-by-json-pays-twice](repair-by-json-pays-twice.md): A repair that was copied from the list was not known for the listed call, and paid twice.
- [repair-in-receivers-name](repair-in-receivers-name.md): A lost call was made again in its receiver's name.
- [repair-key-forgotten](repair-key-forgotten.md): A repair that was sent again under its key paid twice after 1,000 other commands.
- [repair-missing-from-its-trace](repair-missing-from-its-trace.md): The trace of a repair after a forced recovery did not have that repair.
- [repair-repeats-lost-work](repair-repeats-lost-work.md): A repair after a vouch repeated what lost batches had passed on.
- [repeat-refused-for-load](repeat-refused-for-load.md): A repeat of a known key can get 429.
- [repeats-exhaust-memory](repeats-exhaust-memory.md): Repeats of a key copied its whole result.
- [replaced-disk-hides-a-loss](replaced-disk-hides-a-loss.md): A replaced disk that was put back opened a kernel without its confirmed batches.
- [reply-finds-another-call](reply-finds-another-call.md): After a vouch, a task took the reply to a lost task's call for its own.
- [requests-pile-up-behind-dead-kernel](requests-pile-up-behind-dead-kernel.md): Requests that reached a dead kernel by way of another were never refused.
- [restart-aborts](restart-aborts.md): A node that was starting itself again could abort instead.
- [restore-half-deployed](restore-half-deployed.md): A restored cluster had half of a deploy.
- [restore-hangs](restore-hangs.md): A restore of one kernel never ended.
- [restore-ignores-sigterm](restore-ignores-sigterm.md): A node did not stop while it was restoring.
- [restore-needs-all-history-on-disk](restore-needs-all-history-on-disk.md): A restore needed room for all history on each disk.
- [restore-repeats-outside-call](restore-repeats-outside-call.md): After a restore, one call to the outside was made under a second key.
- [restore-revives-removed-nodes](restore-revives-removed-nodes.md): A restore made the old cluster's certificates good again.
- [restore-revives-revoked-tokens](restore-revives-revoked-tokens.md): A restore brought revoked tokens back.
- [restored-voters-overlook-the-third](restored-voters-overlook-the-third.md): Two restored voters lost confirmed batches that the third member held.
- [result-flood-stalls-others](result-flood-stalls-others.md): A flood of large results failed the middle of a modest request.
- [results-shut-out-everybody](results-shut-out-everybody.md): In an open cluster, one client's large results had every call refused.
- [resume-applied-twice](resume-applied-twice.md): A copy of a resume lifted a later pause.
- [retired-keys-in-hex](retired-keys-in-hex.md): The keys of a retired map were shown in hex.
- [retried-letter-escapes-the-stop](retried-letter-escapes-the-stop.md): All that came of a retried letter could leave letters without bound.
- [retry-after-hides-a-charge](retry-after-hides-a-charge.md): A 429 to a repeat hid a charge whose answer was lost.
- [retry-after-restore-new-key](retry-after-restore-new-key.md): After a restore, the retry of a dead letter paid the outside again under a new key.
- [revert-crosses-a-destroy](revert-crosses-a-destroy.md): A change that was taken back after a destroy gave the successor its amounts.
- [revocation-applied-twice](revocation-applied-twice.md): The repeat of a revocation revoked later tokens.
- [rollback-advises-in-vain](rollback-advises-in-vain.md): A rollback to an unfit module was refused with the advice to try again.
- [rollback-destroys-split-actor](rollback-destroys-split-actor.md): Code without an escrow destroyed a split actor, whose branches then sold for its successor.
- [rollback-drops-fields](rollback-drops-fields.md): After a rollback, any write dropped the newer version's fields.
- [rollback-half-applies-trade](rollback-half-applies-trade.md): A rollback ran messages on code that could not read them.
- [rollback-row-fakes-an-effect](rollback-row-fakes-an-effect.md): After a rollback, a row that was written back unchanged counted as an effect.
- [rollback-runs-on-branch](rollback-runs-on-branch.md): After a rollback of the version that added `split`, confirmed calls ran at a branch as if that were an actor, and vanished.
- [rolled-back-type-cannot-be-paused](rolled-back-type-cannot-be-paused.md): After a rollback and a restart, actors of the new version's types could not be paused.
- [rotten-entry-pins-log](rotten-entry-pins-log.md): One rotten entry kept all later log files from being freed.
- [row-shape-fakes-an-effect](row-shape-fakes-an-effect.md): A row that was written back unchanged after an upgrade counted as an effect, so its undo made money.
- [rules-refused-with-an-effect](rules-refused-with-an-effect.md): New rules were called refused after the map had taken them.
- [rust-client-drops-result](rust-client-drops-result.md): The Rust client passed a real result off as null.
- [rust-client-keeps-dead-stream](rust-client-keeps-dead-stream.md): The Rust client kept sending into a dead stream.
- [rust-error-keeps-writes](rust-error-keeps-writes.md): A Rust method that returned `Err` through an alias kept its writes.
- [rust-state-never-readable](rust-state-never-readable.md): A Rust actor could store a state that it could never read.
- [same-length-misread](same-length-misread.md): In Rust, a value was stored although it would be read as another of the same length.
- [schema-hangs-kernel](schema-hangs-kernel.md): One deploy hung a kernel for good.
- [schema-takes-gigabytes](schema-takes-gigabytes.md): The check of one deploy could take gigabytes.
- [scrub-starved-by-checkpoints](scrub-starved-by-checkpoints.md): Large checkpoints kept the scrub from the history.
- [second-change-not-taken-back](second-change-not-taken-back.md): A branch did not take back a handler's second change.
- [second-cluster](second-cluster.md): Wiped seeds founded a second cluster beside the first.
- [seed-clock-poisons-certificates](seed-clock-poisons-certificates.md): A seed with a wrong clock shut a healthy node out.
- [seeds-never-know-themselves](seeds-never-know-themselves.md): Seeds that were written by name, or with spaces, waited for ever with no word of the cause.
- [self-call-stores-a-stale-value](self-call-stores-a-stale-value.md): An isolated method could store a stale value by calling its own actor.
- [set-aside-files-stay-away](set-aside-files-stay-away.md): Intact files did not come back from a folder that had been set aside.
- [shared-folder-away](shared-folder-away.md): An empty mount point was taken for the shared store.
- [shrink-check-cut-short](shrink-check-cut-short.md): A replica that was left alone let the others go before it had read its history.
- [shrink-erases-last-copy](shrink-erases-last-copy.md): A group that shrank to one replica erased the last intact copy of a segment.
- [shrink-keeps-dead-node](shrink-keeps-dead-node.md): A smaller group kept a dead replica and dropped a live one.
- [slow-disk-drops-a-batch](slow-disk-drops-a-batch.md): A replica gave up a confirmed batch that its own disk still had.
- [slow-instructions-outlast-fuel](slow-instructions-outlast-fuel.md): Cache misses and the optimiser made one crank's fuel last for minutes.
- [slow-link-stops-kernel](slow-link-stops-kernel.md): An entry that took over two seconds to cross a link stopped its kernel.
- [slow-to-recover-from-a-stall](slow-to-recover-from-a-stall.md): After a stall, calls were slow or refused for over two seconds.
- [slow-witnesses-keep-nodes-apart](slow-witnesses-keep-nodes-apart.md): The nodes of a secure cluster never met over slow links.
- [sound-log-called-damaged](sound-log-called-damaged.md): A sound log was called damaged after a full disk.
- [split-cancel-misses-timer](split-cancel-misses-timer.md): At a split actor, `cancel` missed its timer, or stopped another's.
- [split-firm-overloads-its-home](split-firm-overloads-its-home.md): A firm that had just split still collapsed at a slow home.
- [split-view-out-of-fuel](split-view-out-of-fuel.md): Refused changes leave a split actor unreadable until it merges.
- [splits-during-outage](splits-during-outage.md): A firm split into a kernel that was down.
- [stale-door-passes-on-a-vouch](stale-door-passes-on-a-vouch.md): A node that had missed a revocation passed on a vouch or a repair.
- [stale-shortage](stale-shortage.md): A transfer whose funds came in time was refused as short, and not as late.
- [stale-tail-loses-history](stale-tail-loses-history.md): A deposed leader's late write set the store back.
- [stalled-log-freezes-node](stalled-log-freezes-node.md): A log that nobody read stopped the cluster.
- [stale-write](stale-write.md): Two confirmed deposits of 100 left 100.
- [stalled-retry-applies-twice](stalled-retry-applies-twice.md): A retry ran again what had stalled midway.
- [state-of-unreleased-placement](state-of-unreleased-placement.md): `crank state` looked on the wrong kernel, after a refused deploy with other `vats`.
- [stored-values-change](stored-values-change.md): Some stored values came back as other values.
- [stranded-while-leaving](stranded-while-leaving.md): No bug of the system. The simulator overlooked a leaving replica that lacked its checkpoint.
- [stranger-fills-memory](stranger-fills-memory.md): Connections with no token filled a node's memory.
- [strangers-fill-the-lobby](strangers-fill-the-lobby.md): Silent connections kept newcomers from a node that had no cluster yet.
- [successor-inherits-lost-changes](successor-inherits-lost-changes.md): After lost batches, an actor had the amounts of another of the same name.
- [survivor-missed-a-move](survivor-missed-a-move.md): No vouch reopened a kernel whose only surviving log had missed a move.
- [survivor-needs-removed-voters](survivor-needs-removed-voters.md): No vouch reopened a kernel whose surviving log named voters that had been removed.
- [survivor-waits-for-lost-checkpoint](survivor-waits-for-lost-checkpoint.md): No vouch reopened a kernel whose survivor waited for a checkpoint that it did not need.
- [suspended-node-honours-revoked-token](suspended-node-honours-revoked-token.md): A node that had been suspended honoured a revoked token.
- [swapped-addresses](swapped-addresses.md): Nodes that came back at each other's addresses never started.
- [tagged-variants-refused](tagged-variants-refused.md): In Rust, a tagged enum with an untagged fallback was refused.
- [taken-map-keeps-its-rows](taken-map-keeps-its-rows.md): A `Map` that was taken out of the state kept its rows, so a payroll was paid twice.
- [task-numbers-reused-after-vouch](task-numbers-reused-after-vouch.md): After a vouch, a new trade took the reply of a lost one.
- [throttled-store-called-lost](throttled-store-called-lost.md): An export took a failed read for a missing file.
- [time-step-hides-late-command](time-step-hides-late-command.md): A step of a kernel's time let a late resume lift a later pause.
- [timely-repeat-runs-twice](timely-repeat-runs-twice.md): A repeat within the key window ran again.
- [timer-letter-cannot-be-retried](timer-letter-cannot-be-retried.md): The dead letter of a timer could not be retried if its method was for other callers.
- [timer-of-a-closed-branch](timer-of-a-closed-branch.md): A timer that a closed branch had set changed a successor.
- [timers-starve-neighbours](timers-starve-neighbours.md): One actor's due timers held up everyone's.
- [trace-cancelled-pending](trace-cancelled-pending.md): A trace listed a cancelled timer as pending.
- [trace-omits-first-run](trace-omits-first-run.md): After a vouch, a trace left out the run of a call that had moved the money.
- [trace-omits-repairs](trace-omits-repairs.md): A trace left out what an operator had retried.
- [trades-pile-up](trades-pile-up.md): Trades that reached a dead kernel through a third piled up past every limit.
- [true-receipt-fails](true-receipt-fails.md): A true answer with `result_cbor` failed as a receipt.
- [ts-await-is-overtaken](ts-await-is-overtaken.md): In TypeScript, a helper in a list overtook the bare calls before it.
- [ts-cancelled-timer-fires](ts-cancelled-timer-fires.md): After a vouch, TypeScript could not cancel a timer.
- [ts-large-app-searches-every-crank](ts-large-app-searches-every-crank.md): A large TypeScript app searched for cycles in every crank.
- [ts-change-behind-a-getter](ts-change-behind-a-getter.md): In TypeScript, a change behind a getter of an old object is lost.
- [ts-client-garbles-bytes](ts-client-garbles-bytes.md): The TypeScript client sent a `Buffer` as an object.
- [ts-client-waits-for-ever](ts-client-waits-for-ever.md): The TypeScript client waited for ever behind its own streams.
- [ts-copies-misjudged](ts-copies-misjudged.md): In TypeScript, the build refused ordinary helpers, and let a copy pass that was read again between two awaits.
- [ts-digest-too-narrow](ts-digest-too-narrow.md): In TypeScript, a change with the same digest was written over.
- [ts-early-rows-unwatched](ts-early-rows-unwatched.md): In TypeScript, a stale row could be written back if many were read after it.
- [ts-first-timer-set-for-ever](ts-first-timer-set-for-ever.md): In TypeScript, a timer in a first value was set again at every delivery.
- [ts-frozen-in-part](ts-frozen-in-part.md): In TypeScript, a write was lost inside an object that its author had frozen.
- [ts-large-state-overruns](ts-large-state-overruns.md): A TypeScript call answered 200 and stored garbage in place of a large state.
- [ts-locale-ignored](ts-locale-ignored.md): In TypeScript, a locale or a time zone was ignored.
- [ts-own-value-written-again](ts-own-value-written-again.md): In TypeScript, a row of the handler's own making was written again over a change.
- [ts-past-deadline-stalls](ts-past-deadline-stalls.md): In TypeScript, a sleep until a moment that had passed stalled its request.
- [ts-record-keys-lost](ts-record-keys-lost.md): A TypeScript record with number, branded or pattern keys was stored empty.
- [ts-row-outlives-destroy](ts-row-outlives-destroy.md): A TypeScript handler wrote a row for an actor that was destroyed while it waited.
- [ts-self-call-that-reads-conflicts](ts-self-call-that-reads-conflicts.md): A TypeScript method that its own actor has called met a conflict by reading an object.
- [ts-stale-copy-handed-on](ts-stale-copy-handed-on.md): In TypeScript, a stale copy could be written back by another function.
- [ts-stale-copy-smuggled](ts-stale-copy-smuggled.md): In TypeScript, a stale copy could be hidden from the build.
- [ts-stale-list-refilled](ts-stale-list-refilled.md): In TypeScript, a list could be emptied and filled again from a stale copy.
- [ts-stale-write-wins](ts-stale-write-wins.md): In TypeScript, a value held across an await overwrote a confirmed write.
- [ts-undo-runs-out-of-fuel](ts-undo-runs-out-of-fuel.md): In TypeScript, a handler with several undos ran out of fuel once its actor split.
- [ts-walk-refuses-ordinary-code](ts-walk-refuses-ordinary-code.md): In TypeScript, the search for stale copies refused ordinary code.
- [ts-work-cut-short](ts-work-cut-short.md): A TypeScript handler's other work was dropped when the handler returned.
- [tunnel-calls-another-cluster](tunnel-calls-another-cluster.md): A call to a forwarded port moved money in another cluster.
- [two-machines-one-node](two-machines-one-node.md): Two machines ran as one node, and the same cash was spent twice.
- [two-totals-never-answer](two-totals-never-answer.md): A view of two totals never answered once its actor had split.
- [type-named-option-does-not-build](type-named-option-does-not-build.md): An app with a type named `Option` no longer built.
- [typescript-cannot-read-rusts-split](typescript-cannot-read-rusts-split.md): After an upgrade from Rust to TypeScript, a split actor could not be read.
- [unacknowledged-call-runs-again](unacknowledged-call-runs-again.md): After a vouch, a call took effect a second time.
- [uncommitted-ack-hides-a-fork](uncommitted-ack-hides-a-fork.md): After a vouch, a payment reached nobody, with no incident, if its uncommitted batches took in an ack.
- [uncommitted-message-dropped](uncommitted-message-dropped.md): After a vouch, a payment left its sender and reached nobody, with no incident.
- [undo-count-stops-kernel](undo-count-stops-kernel.md): Undos on both sides of a point of no return stopped a kernel.
- [undo-lost-at-branch](undo-lost-at-branch.md): A branch lost the undo of a change that its home had made.
- [undo-overtakes-slow-message](undo-overtakes-slow-message.md): An undo overtook its one-way message.
- [undo-reaches-a-whole-actors-successor](undo-reaches-a-whole-actors-successor.md): An escrow's undo gave its amounts to the successor of an actor that never split.
- [undo-sent-for-refused-change](undo-sent-for-refused-change.md): A write to a field got the undo of a refused change sent.
- [undo-taken-for-wrong-call](undo-taken-for-wrong-call.md): An undo was taken for another effect's.
- [undos-before-join-refund](undos-before-join-refund.md): Undos that stood before several calls of one crank refunded a charge that was declined.
- [unheard-hold-leaks](unheard-hold-leaks.md): A hold that the home had granted, and that no crank recorded, could never be ended.
- [unknown-parameter-ignored](unknown-parameter-ignored.md): A read with `?before=2020` gave today's balance.
- [unlistable-folder-stops-node](unlistable-folder-stops-node.md): A folder that could not be listed stopped its node at every start.
- [unread-answers-fill-memory](unread-answers-fill-memory.md): Answers that nobody read filled a node's memory.
- [unread-segment-erased](unread-segment-erased.md): A segment that once failed to be read was erased with its replica.
- [unread-stream-applies-twice](unread-stream-applies-twice.md): A trade that waited in an unread stream settled twice.
- [unreadable-4xx-is-an-effect](unreadable-4xx-is-an-effect.md): A call that was turned down was undone, if the response could not be read.
- [unreleased-code-runs](unreleased-code-runs.md): Code whose deploy was refused ran.
- [unsent-after-double-vouch](unsent-after-double-vouch.md): After a vouch for two kernels, a payment that had been made was called `unsent`.
- [unsent-after-repeated-retry](unsent-after-repeated-retry.md): After a vouch, a retry heard `unsent` of a payment that the lost retry had made.
- [unsent-after-restore](unsent-after-restore.md): After a restore, a call that had been carried out was called `unsent`.
- [unsent-after-restore-resent](unsent-after-restore-resent.md): After a restore, a payment that was sent again under its UUIDv7 was still called `unsent`.
- [unsent-gap-stops-archiving](unsent-gap-stops-archiving.md): A segment that was lost before it was sent kept later history from the shared store.
- [unsent-message-listed-twice](unsent-message-listed-twice.md): After two vouches, one payment was listed twice, and its repairs paid twice.
- [untagged-variant-misread](untagged-variant-misread.md): In Rust, an untagged variant arrived as another.
- [upgrade-changes-an-answer](upgrade-changes-an-answer.md): After a restart on another build of the same format, a confirmed charge became `failed`, and all replicas served.
- [upgrade-drops-argument-field](upgrade-drops-argument-field.md): An upgrade could drop a field of an argument.
- [upgrade-forgets-setting](upgrade-forgets-setting.md): In TypeScript, an upgrade forgot a setting that equalled the first value.
- [upgrade-narrows-map-keys](upgrade-narrows-map-keys.md): An upgrade could narrow a map's keys.
- [upgrade-narrows-string](upgrade-narrows-string.md): An upgrade could narrow a string.
- [upgrade-repeats-outside-call](upgrade-repeats-outside-call.md): After the restore of an export in format 5, a payment was made again under another key.
- [values-change-at-the-edge](values-change-at-the-edge.md): Values changed in silence between an actor and the outside.
- [views-stop-a-kernel](views-stop-a-kernel.md): One burst of costly reads stopped a kernel.
- [vouch-drops-demoted-member](vouch-drops-demoted-member.md): A vouch voted out the survivor, if that had been demoted.
- [vouch-founds-empty-kernel](vouch-founds-empty-kernel.md): A vouch started a kernel from nothing, beside a replica that had every batch.
- [vouch-gives-up-on-a-load](vouch-gives-up-on-a-load.md): `crank vouch` reported a failure while a checkpoint was still loading.
- [vouch-gives-up-on-a-replay](vouch-gives-up-on-a-replay.md): `crank vouch` reported a failure while the log was still being replayed.
- [vouch-half-applies-unharmed-trade](vouch-half-applies-unharmed-trade.md): A vouch broke a slow trade between two other kernels in half.
- [vouch-ignores-learner](vouch-ignores-learner.md): A vouch gave up batches that a learner held.
- [vouch-overlooks-slow-survivor](vouch-overlooks-slow-survivor.md): A vouch started a kernel from nothing, because its survivor stalled for two seconds.
- [vouch-repeats-a-merge](vouch-repeats-a-merge.md): A vouch that lost only a merge doubled one firm's cash, and emptied another's.
- [vouch-reuses-node-number](vouch-reuses-node-number.md): After a vouch for the control kernel, a node's number was given out again.
- [vouch-settles-unpaid](vouch-settles-unpaid.md): After a vouch, a trade on a kernel that had lost nothing was settled and never paid.
- [vouch-splits-brain](vouch-splits-brain.md): A vouch gave a kernel two leaders, and the empty one won.
- [waking-request-keeps-the-reserve](waking-request-keeps-the-reserve.md): A request that keeps waking never gives the reserve up.
- [what-if-says-same](what-if-says-same.md): `what-if` found no difference in a candidate that broke the recorded calls.
- [wiped-founder-begins-again](wiped-founder-begins-again.md): A founder that was wiped began its kernel again, without a word.
- [wiped-seed-believes-removed-node](wiped-seed-believes-removed-node.md): A seed with an empty disk took its map from a removed node.
- [wiped-seeds-found-anew](wiped-seeds-found-anew.md): Seeds that started without their volumes founded an empty cluster, and called it ready.
- [writes-after-destroy-half-kept](writes-after-destroy-half-kept.md): Rows that were written after a `destroy` were kept, while the fields were not.
- [wrong-clock-locks-out-a-principal](wrong-clock-locks-out-a-principal.md): One wrong clock locked a principal out for hours.

## Still open, wholly or in part

- [messages-under-way-have-no-bound](messages-under-way-have-no-bound.md): Requests that wake together can send more than a kernel can hold.
- [old-disks-outvote-a-release](old-disks-outvote-a-release.md): Backups that were started on another build changed released results.
- [timer-waits-for-its-own-flood](timer-waits-for-its-own-flood.md): A timer that would end a flood waits for that flood.
- [two-flips-stop-two-voters](two-flips-stop-two-voters.md): Two flipped bits in an uncommitted batch stop a group of two voters.

## Since 96095e44

- [abandoned-move-displaces-node](abandoned-move-displaces-node.md): The copy of a move that was given up displaced the node.
- [all-disks-wait-to-be-dialled](all-disks-wait-to-be-dialled.md): Disks that had all been displaced waited for each other's call for ever.
- [amounts-are-still-taken-back-twice](amounts-are-still-taken-back-twice.md): A stalled request refunds an escrow beside a final credit, or reverses a payment twice.
- [answered-copies-replace-backup](answered-copies-replace-backup.md): Copies that start while the store is slow write there, though they are answered later.
- [answered-copy-stops-live-kernel](answered-copy-stops-live-kernel.md): A forced recovery on copies that had been answered stopped the live kernel.
- [authority-expires-unannounced](authority-expires-unannounced.md): An intermediate authority expires with no warning.
- [batch-stalls-behind-nginx](batch-stalls-behind-nginx.md): Behind nginx, set up as docs/guide/http.md says, a /v1/batch body of a few hundred KB hangs on a healthy cluster.
- [burst-jams-slow-link](burst-jams-slow-link.md): Large calls that shared a slow link all failed together.
- [cache-serves-stale-reads](cache-serves-stale-reads.md): A caching proxy served old reads.
- [callee-mended-first-pays-twice](callee-mended-first-pays-twice.md): The repairs of a call and of its caller each make the same payment. **Open.**
- [cancel-never-ends-after-forward](cancel-never-ends-after-forward.md): A request that was forwarded to another kernel cannot be cancelled while its handler makes one call after another.
- [cancel-of-two-forwarding-callees](cancel-of-two-forwarding-callees.md): Every cancel of a request gets 504 in a healthy cluster, if two callees each poll by a call and then a forward to themselves.
- [cancels-deadlock-behind-kept-replies](cancels-deadlock-behind-kept-replies.md): Cancels waited for each other in a healthy cluster.
- [census-blames-the-peer](census-blames-the-peer.md): A reopening that waited for the store told the operator to vouch for a sound kernel.
- [check-passes-false-books](check-passes-false-books.md): The check of a snapshot passed false books.
- [clean-stop-drops-open-calls](clean-stop-drops-open-calls.md): A node that gets SIGTERM hangs up, with no answer, on every call that needs more than about a second longer.
- [clients-return-to-silent-node](clients-return-to-silent-node.md): A paused vat sends a client back to a frozen node.
- [clock-step-at-failover-stops-kernel](clock-step-at-failover-stops-kernel.md): A step of the clocks during a failover was taken for a snapshot.
- [clock-step-refuses-text-keys](clock-step-refuses-text-keys.md): After a step of all clocks, nodes refused calls with a text key or none.
- [clock-step-still-refuses-text-keys](clock-step-still-refuses-text-keys.md): After a step of all clocks, a node that had served no call refused text keys for ten minutes.
- [clock-step-stops-feeds](clock-step-stops-feeds.md): Feeds stop in silence when all clocks step back.
- [close-called-given-up](close-called-given-up.md): A replica that was behind was taken as proof that a close did not exist.
- [close-called-refused](close-called-refused.md): A close whose answer was lost was reported as refused.
- [close-ignores-half-trade-after-vouch](close-ignores-half-trade-after-vouch.md): A close ignored a trade that a forced recovery had cut in two.
- [close-ignores-raised-cash](close-ignores-raised-cash.md): A close ignored an amount that a recovery had raised.
- [close-misses-a-destroy](close-misses-a-destroy.md): A close lacked the amounts of a destroyed actor.
- [close-misses-debit-that-wakes-a-task](close-misses-debit-that-wakes-a-task.md): A close signed 1,900 of 2,000 after a debit had woken a task.
- [close-misses-half-trade-from-before-switch](close-misses-half-trade-from-before-switch.md): A close missed a half trade from before the switch of the rules.
- [close-takes-first-credit-for-opening](close-takes-first-credit-for-opening.md): A close took a half trade for an opening balance.
- [close-unwritable-after-moves](close-unwritable-after-moves.md): An earlier close could not be written out after its machines were replaced.
- [cold-start-collapse](cold-start-collapse.md): On a very slow machine, a full load that meets a whole firm shuts that firm for tens of seconds. **Open.**
- [commands-stay-at-cut-off-node](commands-stay-at-cut-off-node.md): Commands failed beside a healthy majority, since their first address was cut off.
- [consent-passes-to-successor](consent-passes-to-successor.md): A stream got the last event of a successor that had never let it in.
- [console-hides-open-holds](console-hides-open-holds.md): The console hid a stalled task's open holds.
- [console-resend-called-refused](console-resend-called-refused.md): The console said that a call had had no effect, and a second click ran it again.
- [console-shows-running-call-as-done](console-shows-running-call-as-done.md): The console takes a 202 for a result.
- [copy-with-same-address-shuts-kernels](copy-with-same-address-shuts-kernels.md): Copies that advertised the live nodes' addresses shut every kernel.
- [corrected-repair-pays-twice](corrected-repair-pays-twice.md): `crank incidents call --key` with a corrected amount paid both amounts.
- [crashes-leak-log-files](crashes-leak-log-files.md): A crash left log files that nothing ever freed.
- [dead-letter-debits-successor](dead-letter-debits-successor.md): The retry of a destroyed actor's failed timer debits its successor.
- [default-changes-value-of-added-field](default-changes-value-of-added-field.md): A deploy still changes a stored value: a card with no limit gets one of 100, if it was stored before `limit` was added.
- [destroy-hides-events](destroy-hides-events.md): A kernel's stream left out a destroyed actor's events in silence.
- [destroyed-actor-stays-listed](destroyed-actor-stays-listed.md): `crank actors` and a snapshot's `actors` table list an account that was destroyed, and one that never existed, for good.
- [destroyer-debits-successor](destroyer-debits-successor.md): Somebody opens a till with 500 and has 400: the handler that destroyed its predecessor woke up and debited it, with a 200.
- [dev-restore-ignored](dev-restore-ignored.md): A rehearsal of a restore passed without reading the export.
- [dropped-snapshot-fails-close](dropped-snapshot-fails-close.md): A close or an export failed if an old snapshot was dropped meanwhile.
- [earlier-close-fails-its-check](earlier-close-fails-its-check.md): A true close of 96095e44 failed its check.
- [earlier-close-needs-dead-cluster](earlier-close-needs-dead-cluster.md): Restoring an earlier close needed the lost cluster.
- [earlier-key-cannot-be-traced](earlier-key-cannot-be-traced.md): A call from before an upgrade could not be found by its key.
- [early-202-at-a-clean-stop](early-202-at-a-clean-stop.md): A node that stops answers 202 before the call's time limit.
- [endless-timeout-panics](endless-timeout-panics.md): The Rust client panicked at a timeout of `Duration::MAX`.
- [equal-item-withholds-undo](equal-item-withholds-undo.md): A step's change to a list is not seen if a kept change adds or removes an equal item.
- [event-data-reaches-the-terminal](event-data-reaches-the-terminal.md): An event's data could command the terminal.
- [event-loops-ignore-their-timeout](event-loops-ignore-their-timeout.md): A client's loop over a stuck feed never ended.
- [event-names-cost-no-fuel](event-names-cost-no-fuel.md): The names in an event's copies cost no fuel.
- [events-keep-first-verdict](events-keep-first-verdict.md): A kernel's stream kept each guard's first verdict.
- [events-skip-authorize-feed](events-skip-authorize-feed.md): A kernel's stream showed events that `authorize_feed` refused.
- [export-at-the-upgrade-fails-as-receipt](export-at-the-upgrade-fails-as-receipt.md): The end of an export that lay exactly at an upgrade failed as a receipt.
- [export-builds-on-rot](export-builds-on-rot.md): A second export built on a damaged file of the first.
- [export-omits-close](export-omits-close.md): An export lacked a confirmed close, because a node that was cut off gave the list.
- [export-stays-at-cut-off-node](export-stays-at-cut-off-node.md): An export failed beside a healthy majority, since its first address was cut off.
- [export-strips-signatures](export-strips-signatures.md): An export that added nothing erased the signatures.
- [failed-call-loses-receipt](failed-call-loses-receipt.md): A failed call was printed without its receipt.
- [failed-migration-blocks-event-stream](failed-migration-blocks-event-stream.md): One guard's `migration_failed` blocked a kernel's event stream.
- [far-timer-breaks-tables](far-timer-breaks-tables.md): A timer for the far future made DuckDB fail on `in_flight.time`.
- [feed-guard-passes-falsy](feed-guard-passes-falsy.md): An `authorize_feed` that gives `undefined` for a stranger lets that stranger read the feed.
- [feed-readers-fill-memory](feed-readers-fill-memory.md): Slow readers of a feed filled a node's memory.
- [feed-stays-at-cut-off-node](feed-stays-at-cut-off-node.md): A feed at a node that is cut off looks quiet.
- [fence-is-tried-only-once](fence-is-tried-only-once.md): An old cluster that came back with its store was never told to stop.
- [fetches-all-cut-off](fetches-all-cut-off.md): Calls that had waited for a turn were sent too late to be answered.
- [final-refund-is-repeated](final-refund-is-repeated.md): A stalled request refunded twice if a callee had made its refund final.
- [flattened-row-still-undone](flattened-row-still-undone.md): A step that writes back a row with a flattened hash map has its undo sent.
- [follower-misses-last-events](follower-misses-last-events.md): A follower of `/v1/events` whom an actor had let in never got that actor's last event.
- [forged-seam-panics-replay](forged-seam-panics-replay.md): A forged index made a replay panic.
- [former-member-calls-history-lost](former-member-calls-history-lost.md): A removed replica logged that no replica has a batch, though its group had it.
- [forward-escapes-isolation](forward-escapes-isolation.md): Two withdrawals of 100 from a wallet of 100 both get 200, and leave -100, although both of the wallet's methods are `#[isolated]`.
- [forwarded-row-is-copied-unseen](forwarded-row-is-copied-unseen.md): Old code forwards a row, and the copy lacks its new fields.
- [fresh-snapshot-needs-first-batch](fresh-snapshot-needs-first-batch.md): A fresh snapshot could not be read while the store was away.
- [full-disk-revives-revoked-token](full-disk-revives-revoked-token.md): A token that was revoked while the disks were full works again after a restart.
- [full-disk-ruins-kept-keys](full-disk-ruins-kept-keys.md): A failed write ruined the auditor's file of keys.
- [gap-ends-repeated-export](gap-ends-repeated-export.md): No export could continue one whose end lay in a lost segment.
- [gateway-404-empties-backup](gateway-404-empties-backup.md): A proxy's 404 made a repeated export delete what only the backup had.
- [gateway-hides-a-charge](gateway-hides-a-charge.md): A 503 hid a charge whose answer a gateway had lost.
- [given-up-call-is-repaired-twice](given-up-call-is-repaired-twice.md): The repairs of one call at its two ends each make it. **Open.**
- [given-up-debit-cannot-be-undone](given-up-debit-cannot-be-undone.md): No remedy could undo the debit of a task that was given up. **Open.**
- [given-up-history-exports-as-whole](given-up-history-exports-as-whole.md): An export from the store passed with batches that a forced recovery had given up.
- [half-answer-holds-proxied-call](half-answer-holds-proxied-call.md): Behind a proxy, the Rust client waited out its timeout for half an answer.
- [half-transfer-mended-at-both-ends](half-transfer-mended-at-both-ends.md): One lost credit was mended twice.
- [held-deploy-takes-effect-twice](held-deploy-takes-effect-twice.md): A rollback that waited at a paused node took effect a second time.
- [hot-copies-bar-live-folders](hot-copies-bar-live-folders.md): Snapshots of running nodes barred the only folders that had the confirmed calls.
- [huge-queue-bound-panics](huge-queue-bound-panics.md): A huge bound on a queue made a node panic.
- [infinite-result-is-null](infinite-result-is-null.md): An infinite result comes as `null`.
- [instructions-outlive-deadline](instructions-outlive-deadline.md): In examples/instructions, an instruction with a deadline of 5 s is still `netting` 15 s after it, and then settles with cash that was paid in only then.
- [join-still-loses-update](join-still-loses-update.md): Two arms of a join in an isolated method each add 100, the call gets 200, and the till has gained 100.
- [joined-undos-in-wrong-order](joined-undos-in-wrong-order.md): Two transfers in one `join` are undone oldest first, so the request stalls half undone though nobody else has touched the money.
- [k1-merge-thaws-a-moved-row](k1-merge-thaws-a-moved-row.md): Old code that swaps rows leaves their new fields behind.
- [k10-one-gap-ends-all-backups](k10-one-gap-ends-all-backups.md): One lost segment ended all backups (K10).
- [k100-promises-without-a-rule](k100-promises-without-a-rule.md): Restores, repairs, upgrades, destroys and scopes had no rule in the outside check. **Fixed in part.**
- [k101-fuzzers-lack-transfers](k101-fuzzers-lack-transfers.md): The fuzzers knew neither cancels nor transfers, and no run was recorded for format 6. **Fixed in part.**
- [k102-planted-bugs-that-seeds-miss](k102-planted-bugs-that-seeds-miss.md): The simulator missed planted bugs, and met no repair without consent. **Fixed in part.**
- [k103-stale-reproductions](k103-stale-reproductions.md): Old reproductions no longer reached their bugs.
- [k104-early-202-excused](k104-early-202-excused.md): The simulator and the outside check excused an early 202.
- [k105-proxy-drops-late-bytes](k105-proxy-drops-late-bytes.md): The check's proxy dropped the late bytes of a dead node.
- [k106-log-engine-assertions-off](k106-log-engine-assertions-off.md): The debug assertions of the log's engine were off.
- [k107-damaged-key-files-untried](k107-damaged-key-files-untried.md): Two replicas with damaged files of keys were never tried.
- [k108-logs-lost-before-a-checkpoint](k108-logs-lost-before-a-checkpoint.md): The loss of logs before the first checkpoint was no longer tried.
- [k109-four-paths-without-a-test](k109-four-paths-without-a-test.md): Four paths of the kernel had no test.
- [k11-two-machines-as-one-node](k11-two-machines-as-one-node.md): Replaced disks that are a majority by themselves, and hear nobody else, still served.
- [k110-wide-model-checks-not-run](k110-wide-model-checks-not-run.md): The wide model checks had not been run for a long time. **Fixed in part.**
- [k111-small-loosenings](k111-small-loosenings.md): Seven tests had been loosened a little. **No bug.**
- [k113-late-repeat-runs-again](k113-late-repeat-runs-again.md): A text key ran again after the key window (K113).
- [k114-revoked-token-at-cut-off-node](k114-revoked-token-at-cut-off-node.md): A revoked token worked for ever where the revocation was not known (K114).
- [k115-removed-node-at-cut-off-node](k115-removed-node-at-cut-off-node.md): A removed node was heard for ever where the removal was not known (K115).
- [k116-kernel-waits-for-a-dead-node](k116-kernel-waits-for-a-dead-node.md): A kernel waits for a dead node, though a majority is up.
- [k117-old-request-is-given-up-for-ever](k117-old-request-is-given-up-for-ever.md): After two kernels were recovered, an old request's messages kept being given up.
- [k118-lost-cancel](k118-lost-cancel.md): A forced recovery could lose a confirmed cancel.
- [k119-admitted-request-lacks-room](k119-admitted-request-lacks-room.md): K119: an admitted request can fail for lack of room. **No bug.**
- [k12-mount-below-the-store](k12-mount-below-the-store.md): History was left to the mount point of a mount below the store's root.
- [k120-late-time-looks-like-a-fast-clock](k120-late-time-looks-like-a-fast-clock.md): `now` is late, and then jumps. **An assumption.**
- [k121-request-arrives-after-its-undo](k121-request-arrives-after-its-undo.md): K121: another server gets a request after its undo. **Fixed in part.**
- [k122-change-without-undo-stalls](k122-change-without-undo-stalls.md): A change with no undo leaves a failed request `stalled`. **No bug.**
- [k123-repeat-gets-429](k123-repeat-gets-429.md): K123: a repeat of a saved call gets 429. **No bug.**
- [k124-most-disks-are-lost](k124-most-disks-are-lost.md): Confirmed writes are gone when most of a kernel's disks are lost. **No bug.**
- [k125-untouched-request-is-listed](k125-untouched-request-is-listed.md): A forced recovery lists requests though nothing was lost. **No bug.**
- [k126-old-majority-goes-on](k126-old-majority-goes-on.md): A kernel goes on without confirmed batches, in silence, although the shared store and another kernel both know of them.
- [k128-disk-changes-under-a-node](k128-disk-changes-under-a-node.md): A disk that changed under a running node went unnoticed. **The rest is an assumption.**
- [k13-null-becomes-undefined](k13-null-becomes-undefined.md): Old TypeScript code turned a stored `null` into `undefined`.
- [k14-text-key-pays-twice](k14-text-key-pays-twice.md): A lost request that was sent again paid an outside server under a new key.
- [k16-fast-clock-runs-twice](k16-fast-clock-runs-twice.md): A lost request ran again if its key looked new.
- [k18-undo-covers-whole-step](k18-undo-covers-whole-step.md): A request is `failed`, with no incident, and the 5 points that it gave stay.
- [k19-absent-row-keeps-undo](k19-absent-row-keeps-undo.md): A `failed` request gives a wallet 100, with no incident.
- [k2-copy-drops-new-field](k2-copy-drops-new-field.md): Old code's copy of a row lacks its new fields.
- [k20-credit-before-debit](k20-credit-before-debit.md): A close missed a credit that was arranged before its debit.
- [k21-final-transfer-taken-back](k21-final-transfer-taken-back.md): A transfer is taken back after `point_of_no_return`.
- [k22-incident-omits-undos](k22-incident-omits-undos.md): An incident omits undos that were dropped for want of room. **Fixed in part.**
- [k23-debit-refunded-credit-stays](k23-debit-refunded-credit-stays.md): A stalled request refunds its debit and keeps its credit.
- [k24-change-taken-back-twice](k24-change-taken-back-twice.md): A change that its caller reverses by hand is taken back again when that caller fails.
- [k25-ts-call-is-overtaken](k25-ts-call-is-overtaken.md): In TypeScript, a later message overtakes an earlier call, if their list is typed `unknown[]` or goes to a combinator of the app's own.
- [k26-history-of-two-builds](k26-history-of-two-builds.md): A history that two builds had made could be replayed on neither.
- [k27-late-notice-hides-demotion](k27-late-notice-hides-demotion.md): A late notice might make a demoted member say that it serves. **No bug.**
- [k28-app-failure-passes-for-notice](k28-app-failure-passes-for-notice.md): An app's failure could pass for the kernel's notice.
- [k29-forgotten-message-listed-twice](k29-forgotten-message-listed-twice.md): After two forced recoveries, one payment had two incidents.
- [k3-join-loses-update](k3-join-loses-update.md): Two arms of a join lose an update in an isolated method.
- [k30-large-loss-is-listed-in-bulk](k30-large-loss-is-listed-in-bulk.md): After a large loss, half trades were not listed one by one. **Fixed in part.**
- [k32-freeze-that-no-clock-shows](k32-freeze-that-no-clock-shows.md): A trade that waited through a freeze which no clock showed could settle twice (K32).
- [k33-sleeper-commits-late-batches](k33-sleeper-commits-late-batches.md): A leader that was suspended and then restarted committed batches with a late time. **The rest is an assumption.**
- [k34-damage-joins-a-given-up-past](k34-damage-joins-a-given-up-past.md): A damaged replica gave the hashes of a past that was given up, or replayed it.
- [k35-old-clients-after-upgrade](k35-old-clients-after-upgrade.md): An upgrade changed what quoted keys and a 202 meant to old clients (K35).
- [k36-nested-error-keeps-writes](k36-nested-error-keeps-writes.md): A Rust method returns an `Err` inside a tuple, a list or a struct.
- [k37-two-maps-share-a-version](k37-two-maps-share-a-version.md): Two cluster maps shared a version for good.
- [k38-task-numbers-after-a-large-loss](k38-task-numbers-after-a-large-loss.md): Task numbers could repeat after a very large loss.
- [k39-messages-fill-memory](k39-messages-fill-memory.md): Requests that sent much at a reply filled a node's memory.
- [k4-overlapping-method-loses-update](k4-overlapping-method-loses-update.md): An overlapping method that reads, waits and writes loses an update. **No bug.**
- [k40-one-token-stops-all-growth](k40-one-token-stops-all-growth.md): One token stored rows until the node was short of memory for everybody.
- [k41-no-check-for-advisories](k41-no-check-for-advisories.md): No dependency has been checked for advisories (K41). **Fixed in part.**
- [k42-a-node-can-act-as-anybody](k42-a-node-can-act-as-anybody.md): Whoever has a node, a data folder or the join secret can act as any principal (K42). **Open.**
- [k43-old-map-has-no-bound](k43-old-map-has-no-bound.md): A node that could not learn of a revocation or a removal went on without it for ever (K43).
- [k44-removed-machine-poses-as-its-host](k44-removed-machine-poses-as-its-host.md): A removed machine can pose as its old host to clients until its certificate expires (K44). **An assumption.**
- [k45-one-crank-holds-its-kernel](k45-one-crank-holds-its-kernel.md): One call, within its fuel, held its whole kernel for many seconds. **Fixed in part.**
- [k46-old-repeats-hold-a-kernel](k46-old-repeats-hold-a-kernel.md): Repeats and look-ups of old keys could hold up a kernel (K46).
- [k47-slow-server-shuts-out-others](k47-slow-server-shuts-out-others.md): One slow server had the calls to all others refused (K47).
- [k48-forged-history-passes-audit](k48-forged-history-passes-audit.md): A history that former replicas had forged passed an audit (K48).
- [k49-refusal-time-betrays-cash](k49-refusal-time-betrays-cash.md): K49: the time that a refusal takes might betray a split firm's cash. **No bug.**
- [k5-call-lands-in-quicker-cluster](k5-call-lands-in-quicker-cluster.md): A call went to the quicker of two clusters (K5).
- [k50-handshakes-delay-peers](k50-handshakes-delay-peers.md): A stranger's handshakes could delay new connections between nodes (K50).
- [k52-one-task-kills-every-replica](k52-one-task-kills-every-replica.md): One task that went on growing killed every replica.
- [k53-cold-start-collapses](k53-cold-start-collapses.md): A cold start at full load collapses (K53). **Open.**
- [k54-starved-nodes-do-not-meet](k54-starved-nodes-do-not-meet.md): Starved nodes of a secure cluster did not meet again after restarts. **Open.**
- [k55-eighty-nodes-lose-their-leaders](k55-eighty-nodes-lose-their-leaders.md): A cluster of 80 nodes once lost all its leaders. **No bug.**
- [k56-repaired-halt-comes-back](k56-repaired-halt-comes-back.md): A replica halts for a divergence that was repaired long before.
- [k57-starved-cluster-settles-little](k57-starved-cluster-settles-little.md): A starved cluster settled almost nothing in a surge (K57). **Fixed in part.**
- [k58-requests-given-up-at-half-load](k58-requests-given-up-at-half-load.md): Some loads have requests given up at half of saturation (K58). **No bug.**
- [k59-full-load-on-320-machines](k59-full-load-on-320-machines.md): The full load collapsed on 320 machines (K59). **Fixed.**
- [k6-old-cluster-runs-on](k6-old-cluster-runs-on.md): After a restore, the old cluster can run on beside the new one.
- [k60-timer-blocks-every-close](k60-timer-blocks-every-close.md): One reminder held up every close.
- [k61-two-flips-stop-two-voters](k61-two-flips-stop-two-voters.md): Two flipped bits stopped a kernel with two voters. **The rest is an assumption.**
- [k62-timer-waits-for-its-own-flood](k62-timer-waits-for-its-own-flood.md): A timer never ran beside a flood of its own method (K62). **Fixed in part.**
- [k63-dead-kernel-stops-all](k63-dead-kernel-stops-all.md): While one kernel is dead, all feeds wait. **No bug.**
- [k64-cancel-of-two-callees](k64-cancel-of-two-callees.md): Every cancel of a request gets 504 in a healthy cluster, if two callees of its task each make one call after another.
- [k65-rollback-pauses-a-vat](k65-rollback-pauses-a-vat.md): After a rollback, one timer that changes a row with a new optional field pauses its vat. **Fixed in part.**
- [k66-slow-links-make-no-token](k66-slow-links-make-no-token.md): With 0.33 s of delay each way, a cluster never became ready and made no token.
- [k67-hemmed-in-leader-returns](k67-hemmed-in-leader-returns.md): A leader that was hemmed in got the lead back every 24 s.
- [k68-forced-removal-shuts-a-kernel](k68-forced-removal-shuts-a-kernel.md): A forced removal shuts a kernel whose third member falls silent just then.
- [k69-node-halts-again](k69-node-halts-again.md): A node halted again after `--give-up-results-of` or a repair.
- [k7-copy-counts-as-a-move](k7-copy-counts-as-a-move.md): A copy of a data folder takes the place of a node that answers nobody.
- [k70-stricter-check-makes-actor-unreadable](k70-stricter-check-makes-actor-unreadable.md): A deploy that makes a `try_from` stricter leaves an actor unreadable. **Open.**
- [k71-vats-stay-parked](k71-vats-stay-parked.md): K71: vats with 2,000,000 messages for each other stay parked. **No bug.**
- [k72-guest-overflows-native-stack](k72-guest-overflows-native-stack.md): K72: a guest might overflow the native stack. **No bug.**
- [k73-rotten-entry-in-a-large-log](k73-rotten-entry-in-a-large-log.md): A cut log file makes raft-engine panic, and a very large log keeps its files. **No bug.**
- [k74-hot-actor-slows-neighbours](k74-hot-actor-slows-neighbours.md): K74: a hot actor slows its neighbours. **No bug.**
- [k75-old-tasks-lose-their-undos](k75-old-tasks-lose-their-undos.md): A task from format 5 sends no undo after the upgrade, and a large kernel cannot be converted. **Now a stated assumption.**
- [k76-earlier-key-has-no-look-up](k76-earlier-key-has-no-look-up.md): A key from before the upgrade from format 5 could not be looked up (K76). **Fixed in part.**
- [k77-retry-of-chained-undos](k77-retry-of-chained-undos.md): An operator's `retry` of a stalled chain of transfers takes back only one link, though the funds for all are there.
- [k78-idle-request-stalls](k78-idle-request-stalls.md): A request that changed nothing ends as `stalled`.
- [k79-running-calls-count-as-ok](k79-running-calls-count-as-ok.md): Calls that were stuck counted as `ok` in the metrics.
- [k8-given-up-results-change](k8-given-up-results-change.md): Answers can change after `--give-up-results-of`.
- [k81-hidden-wait-builds-unmarked](k81-hidden-wait-builds-unmarked.md): A TypeScript method that waits behind `any`, or inside a package, builds with no mark.
- [k82-timer-cancel-fails-after-split](k82-timer-cancel-fails-after-split.md): To cancel a timer fails its handler once the actor has split or merged.
- [k83-chosen-key-window-grows](k83-chosen-key-window-grows.md): A key window of 15 minutes becomes 24 hours at the upgrade from format 5. **No bug.**
- [k84-repeated-202-moves](k84-repeated-202-moves.md): A repeated 202 named another batch after a restart (K84).
- [k85-command-overtaken-after-waking](k85-command-overtaken-after-waking.md): A new command can be refused as `overtaken` just after its node wakes. **No bug.**
- [k86-deployment-files-never-run](k86-deployment-files-never-run.md): The files for Docker, Kubernetes, systemd and Grafana had never been run. **Fixed in part.**
- [k87-early-builds-accept-each-other](k87-early-builds-accept-each-other.md): Early builds of format 6 with other peer messages accept each other. **No bug.**
- [k88-too-few-answers-pile-up](k88-too-few-answers-pile-up.md): The test of the bound on unread answers failed now and then.
- [k89-final-checks](k89-final-checks.md): No full check had passed on the last commit. **Fixed in part.**
- [k9-store-rots-unseen](k9-store-rots-unseen.md): Rot in the shared store went unnoticed until an audit.
- [k90-no-seed-reaches-a-loss-in-memory](k90-no-seed-reaches-a-loss-in-memory.md): No seed reached a loss that only a running replica knows of, nor the inquiry.
- [k91-test-of-a-gap-failed](k91-test-of-a-gap-failed.md): The test of an upgrade with a gap failed once. **No bug.**
- [k92-languages-leave-different-parts](k92-languages-leave-different-parts.md): K92: Rust and TypeScript leave different rows at the parts of a split actor. **No bug.**
- [k93-unexplained-pause-of-a-leader](k93-unexplained-pause-of-a-leader.md): A leader once stood still for 70 to 100 ms, and a saturated rate once sank (K93). **No bug.**
- [k94-outvoted-kernel-waits](k94-outvoted-kernel-waits.md): With another leader, an old disk and a replica that missed a batch left their kernel unavailable. **No bug.**
- [k95-short-timeout-bounds-first-probe](k95-short-timeout-bounds-first-probe.md): A short request timeout also bounded the first probe. **No bug.**
- [k96-new-proxy-hides-slow-dials](k96-new-proxy-hides-slow-dials.md): The check's new proxy could hide nodes that swamp a slow link.
- [k97-garbled-escrow-rows-untried](k97-garbled-escrow-rows-untried.md): Nothing showed that a garbled row of an escrow halts a replica cleanly.
- [k98-promises-were-reworded](k98-promises-were-reworded.md): Three promises were reworded, and the short manual dropped 31.
- [k99-manual-dropped-caveats](k99-manual-dropped-caveats.md): The short manual dropped three caveats with no fix.
- [kept-borrow-no-longer-builds](kept-borrow-no-longer-builds.md): A Rust app with no undo no longer builds, if a kept closure returns a borrow.
- [kept-event-no-longer-builds](kept-event-no-longer-builds.md): Some correct Rust apps that use `keep_on_failure` no longer build.
- [kept-field-sends-undo](kept-field-sends-undo.md): A Rust step whose only change is a field inside `keep_on_failure` sends its undo.
- [kept-field-still-sends-undo](kept-field-still-sends-undo.md): A Rust step that keeps a field still has its undo sent, though it has changed nothing else.
- [kept-helper-loses-refund](kept-helper-loses-refund.md): After a rebuild, a debit that a helper makes inside `keep_on_failure` is no longer refunded.
- [kept-list-change-misleads-undo](kept-list-change-misleads-undo.md): A kept change to a list makes a step's undo be sent wrongly, or withheld.
- [kept-row-fails-its-step](kept-row-fails-its-step.md): A Rust step that keeps only a row or an event fails at every call.
- [kept-row-sends-undo](kept-row-sends-undo.md): A `failed` request makes money: a wallet with 30 refuses a charge of 100, and then has 130.
- [key-struct-changes-unchecked](key-struct-changes-unchecked.md): The deploy check did not look inside the keys of a Rust map.
- [keys-keep-first-group-size](keys-keep-first-group-size.md): A true export failed its audit after `crank replicas` had made the groups smaller.
- [lagging-follower-marks-store-current](lagging-follower-marks-store-current.md): A follower that lagged could mark the shared store as up to date.
- [lapsed-credential-hides-a-charge](lapsed-credential-hides-a-charge.md): A charge is made, its answer is lost, and the repeat gets 401 since a credential has lapsed.
- [large-call-fails-its-neighbours](large-call-fails-its-neighbours.md): Behind nginx, the Rust client ended small calls as `too_large` because of those beside them.
- [late-connection-sends-timed-out-call](late-connection-sends-timed-out-call.md): A call left after its timeout, and nobody waited for its answer.
- [leaderless-survivor-archives-nothing](leaderless-survivor-archives-nothing.md): A leader that outlives its followers does not send its history to the store.
- [leads-of-apps](leads-of-apps.md): Leads about apps, the SDKs and the engine. **No bug.**
- [leads-of-clients-and-feeds](leads-of-clients-and-feeds.md): Leads on clients, feeds and closes that are no bugs. **No bug.**
- [leads-of-guards](leads-of-guards.md): Leads of the guards that were no bug, or had been fixed. **No bug.**
- [leads-of-money](leads-of-money.md): Leads on money, undos and cancels.
- [leads-of-operator](leads-of-operator.md): Leads on nodes and the operator's tools that were no further bugs. **No bug.**
- [leads-of-server](leads-of-server.md): Leads on the server and its clients that are no bugs. **No bug.**
- [left-behind-folders-stop-moved-cluster](left-behind-folders-stop-moved-cluster.md): Folders that a move had left behind stopped the moved cluster.
- [listing-tasks-stops-a-kernel](listing-tasks-stops-a-kernel.md): Lists of tasks stopped a kernel.
- [lists-of-actors-fill-the-door](lists-of-actors-fill-the-door.md): One firm's lists of actors have others' calls refused.
- [logs-hide-a-restart](logs-hide-a-restart.md): `crank logs` was empty after a restart, with `gap: false`.
- [lone-replica-refuses-min-batch](lone-replica-refuses-min-batch.md): When a kernel loses its majority, the replica that is left refuses `?min_batch=N` with 503, although it has long released batch N.
- [long-line-shuts-its-firm](long-line-shuts-its-firm.md): A firm refuses all calls while a long line of transfers drains.
- [long-time-limit-breaks-waits](long-time-limit-breaks-waits.md): With `--request-timeout-ms 20000`, the Rust client with no timeout gives up a saved call of 40 s on a healthy cluster.
- [long-view-argument-fails](long-view-argument-fails.md): A read with an argument of 54 KB fails in Python and TypeScript.
- [look-ups-shut-out-text-keys](look-ups-shut-out-text-keys.md): One principal's look-ups held up all calls under text keys.
- [loopback-name-starts-in-silence](loopback-name-starts-in-silence.md): A node whose name meant loopback started in silence.
- [lost-cluster-signs-for-restored](lost-cluster-signs-for-restored.md): The disks that a restore had replaced could still sign an export as today's.
- [lost-credit-is-taken-back](lost-credit-is-taken-back.md): An undo took back a credit that was lost. **Fixed in part.**
- [lost-output-exits-with-0](lost-output-exits-with-0.md): On a full disk, `crank token new > crank.token`, `crank call --json >> answers.ndjson`, `crank history export --json > report.json` and `crank incidents list > open.txt` write nothing, say nothing of it, and exit with 0.
- [lost-repair-called-made](lost-repair-called-made.md): A lost repair of half a transfer could not be made again.
- [lost-transfer-cannot-be-repaired](lost-transfer-cannot-be-repaired.md): The lost half of a transfer could not be mended.
- [many-slow-readers-kill-a-node](many-slow-readers-kill-a-node.md): Many clients with one slow stream each killed a node.
- [memory-stays-short-after-a-burst](memory-stays-short-after-a-burst.md): A node went on refusing growth after a burst had ended.
- [merge-pays-for-false-misses](merge-pays-for-false-misses.md): A merge of two lists paid for misses that no processor has.
- [migration-refuses-first-rows](migration-refuses-first-rows.md): A Rust migration that uses `..Default::default()` fails if that `Default` inserts rows.
- [migration-sees-1970](migration-sees-1970.md): `new Date()` gave 1970 in a migration.
- [missing-snapshot-blocks-revocation](missing-snapshot-blocks-revocation.md): Reads of a missing snapshot held up revocations.
- [mistyped-bucket-becomes-folder](mistyped-bucket-becomes-folder.md): `crank history export s3:/b/x` wrote a local folder.
- [moved-store-fence-missed-on-waking](moved-store-fence-missed-on-waking.md): A cluster that woke from a freeze did not look for the fence at its store's former place.
- [moved-store-fills-mount-point](moved-store-fills-mount-point.md): After a store's move, its old history was copied under a mount that was away.
- [moved-store-loses-history](moved-store-loses-history.md): Moving the shared store lost history.
- [moved-store-passes-too-soon](moved-store-passes-too-soon.md): An export from a moved store passed before the nodes had filled it.
- [namesake-copies-replace-backup](namesake-copies-replace-backup.md): Clones with the live nodes' addresses write into the live cluster's store.
- [nested-maps-share-their-rows](nested-maps-share-their-rows.md): Two fields of a Rust actor that each hold a `Map` inside a struct are one map, so a write to one overwrites the other's confirmed rows.
- [netting-settles-after-deadline](netting-settles-after-deadline.md): In the manual's example of settlement instructions, one firm without cash stops a whole batch.
- [new-default-changes-stored-value](new-default-changes-stored-value.md): A new default changed a stored value that serde had left out.
- [new-module-on-old-build-diverges](new-module-on-old-build-diverges.md): A module of the new SDKs computes one thing on 96095e44 and another on a later build.
- [new-token-does-not-reach-feed](new-token-does-not-reach-feed.md): A Rust client with a new token was told that its token had expired.
- [new-token-is-not-used-at-once](new-token-is-not-used-at-once.md): A Rust call just after `set_token` went under the old token.
- [no-reopening-in-mid-move](no-reopening-in-mid-move.md): A kernel does not reopen after most of its disks were wiped in mid-move.
- [null-still-becomes-undefined](null-still-becomes-undefined.md): After a rollback, old TypeScript code still turns a stored `null` into `undefined`, if it has the field as `limit?: number`.
- [old-client-behind-proxy](old-client-behind-proxy.md): Behind a proxy, the client of format 5 took a running call for a success.
- [old-handler-debits-successor](old-handler-debits-successor.md): A handler of a destroyed firm takes 100 from the next firm of that name: it was opened with 5,000, and has 4,900.
- [old-handler-sees-successor](old-handler-sees-successor.md): A handler that has outlived its actor reads the successor, emits into its feed, or waits in vain.
- [old-incident-retry-hits-successor](old-incident-retry-hits-successor.md): The retry of an incident from before `crank rules 3` changes a successor.
- [old-index-passes-scope-check](old-index-passes-scope-check.md): A scope check passed if every index that answered was of an earlier release.
- [old-machine-displaces-moved-node](old-machine-displaces-moved-node.md): A folder that a move had left behind displaced the running node.
- [old-majority-of-earlier-build-goes-on](old-majority-of-earlier-build-goes-on.md): Old disks from before an upgrade asked nobody.
- [old-site-serves-after-store-moved](old-site-serves-after-store-moved.md): The old site served again after nodes and store had moved together.
- [old-task-that-reads-a-row-pauses-its-actor](old-task-that-reads-a-row-pauses-its-actor.md): An old task that passes a row to a view pauses its actor.
- [old-undo-hits-successor](old-undo-hits-successor.md): An undo from before `crank rules 3` reaches a successor that was made afterwards.
- [old-undo-still-hits-new-successor](old-undo-still-hits-new-successor.md): An undo from before `crank rules 3` credits a successor that began with a row, or that was revived.
- [old-write-still-dropped](old-write-still-dropped.md): After a rollback, old code's confirmed write is still dropped in silence, if the migration only adds a field.
- [old-write-to-fields-is-dropped](old-write-to-fields-is-dropped.md): Old code's write to a field was dropped if it equalled what that code was shown.
- [old-write-undone-by-new-field](old-write-undone-by-new-field.md): Old code's own write was put back if a new optional field was set beside it.
- [oldest-undo-strands-the-others](oldest-undo-strands-the-others.md): A failed request stalls with two undos that no retry can make, though all three would succeed newest first.
- [one-actor-stream-forgets-consent](one-actor-stream-forgets-consent.md): A follower of one actor got a 403 in place of that actor's last events.
- [open-events-miss-new-guard](open-events-miss-new-guard.md): An open stream gave the events of a successor, and of a type that had gained a guard.
- [other-app-writes-into-feed](other-app-writes-into-feed.md): An app could put events into another app's feeds.
- [other-page-passes-for-empty-listing](other-page-passes-for-empty-listing.md): A page that was no listing counted as an empty folder of a bucket.
- [overload-collapses-goodput](overload-collapses-goodput.md): Offered three times what it could settle, a cluster settled a fraction of that, and handed leaderships round.
- [overtaken-deploy-unknown-for-ever](overtaken-deploy-unknown-for-ever.md): A deploy that was repeated after a later one got 504 for ever.
- [owed-refund-is-withheld](owed-refund-is-withheld.md): A stalled request withholds a refund, though nothing that did its work stands.
- [parquet-answer-has-no-status](parquet-answer-has-no-status.md): In the Parquet tables, the answer to a forwarded request had no status.
- [paused-firm-takes-new-trades](paused-firm-takes-new-trades.md): After `crank vat pause firm/bob --note "default declared"`, the manual's own example, new trades with that firm are still admitted.
- [payment-to-unopened-actor](payment-to-unopened-actor.md): A payment to a firm that was never opened, or was closed, gets 200.
- [payout-at-split-actor-blocks-close](payout-at-split-actor-blocks-close.md): A payout at a split actor blocked the close.
- [polls-and-look-ups-ignore-scopes](polls-and-look-ups-ignore-scopes.md): A narrow token read the results of its principal's other calls.
- [proxy-retry-at-waiting-node](proxy-retry-at-waiting-node.md): A call that a proxy had repeated at a node with no cluster was reported as refused.
- [proxy-retry-called-refused](proxy-retry-called-refused.md): A call that a proxy had repeated was reported as refused.
- [python-threads-give-up](python-threads-give-up.md): A Python client that hundreds of threads share gives up healthy calls.
- [python-threads-wait-at-frozen-node](python-threads-wait-at-frozen-node.md): Threads that shared a Python client gave up at a frozen node.
- [queued-call-never-admitted](queued-call-never-admitted.md): A look-up says 404 of a call that is saved and still queued.
- [quiet-feed-cursor-expires](quiet-feed-cursor-expires.md): Yesterday's cursor expires on a feed that has long been quiet.
- [quiet-feeds-shut-out-calls](quiet-feeds-shut-out-calls.md): A principal with 76 open feeds could open no more, and hardly call.
- [quiet-kernel-hides-a-forked-store](quiet-kernel-hides-a-forked-store.md): After a forced recovery, a quiet kernel did not report the lost batches in the shared store.
- [quiet-kernel-lets-copies-bar-live-folders](quiet-kernel-lets-copies-bar-live-folders.md): Snapshots of running nodes bar the true folders if one kernel was quiet.
- [quiet-spell-fails-export](quiet-spell-fails-export.md): An export from a healthy cluster's store said that idle kernels had stopped writing.
- [quoted-key-runs-twice](quoted-key-runs-twice.md): A key in quotes was another key in a batch than in a header.
- [readyz-ignores-control-replica](readyz-ignores-control-replica.md): A node was ready while its replica of the control kernel was blank.
- [rebuilt-index-exhausts-memory](rebuilt-index-exhausts-memory.md): A node that rebuilds its index can run short of memory. **Fixed.**
- [reconnect-loses-last-event](reconnect-loses-last-event.md): After a reconnection, a follower of `/v1/events` did not get the last event of a destroyed actor whose guard needs its state. **Fixed.**
- [refund-by-hand-is-still-repeated](refund-by-hand-is-still-repeated.md): A refund by hand is repeated if the charge's undo arrives after it.
- [refund-with-a-receipt-is-repeated](refund-with-a-receipt-is-repeated.md): A stalled request refunded twice if its own refund had called a tally.
- [refund-with-own-count-is-repeated](refund-with-own-count-is-repeated.md): A stalled request refunded twice if its own refund had an undo for a count.
- [refusal-denies-listed-payment](refusal-denies-listed-payment.md): The refusal of a repair denied a payment that was listed as `this may stand`.
- [refused-cancel-reorders-messages](refused-cancel-reorders-messages.md): After a cancel that is refused, an actor hears another's newer price before its older one.
- [withdrawal-misses-a-call](withdrawal-misses-a-call.md): A paused actor can still keep a failed workflow's undos waiting.
- [refused-repeat-hides-a-charge](refused-repeat-hides-a-charge.md): A repeat's 403, 404 or 422 hid a charge.
- [rehearsal-passes-unseen](rehearsal-passes-unseen.md): A rehearsal passed unseen if its exchange held an earlier upgrade.
- [rehearsal-stops-live-cluster](rehearsal-stops-live-cluster.md): A node of a drill that had neither flag stopped the live cluster.
- [relayed-timers-kill-a-healthy-node](relayed-timers-kill-a-healthy-node.md): While one kernel was down, the timers of a second killed the node of a third.
- [relayed-timers-pass-the-bound](relayed-timers-pass-the-bound.md): Timers filled a node's memory if they reached a paused actor through another.
- [reminder-that-waits-blocks-close](reminder-that-waits-blocks-close.md): A reminder held up every close once its handler waited.
- [reordered-row-is-not-undone](reordered-row-is-not-undone.md): A failed request leaves a TypeScript record in the order that its step gave it.
- [repair-after-restore-pays-twice](repair-after-restore-pays-twice.md): After a restore no repair was refused, so a retry paid twice.
- [repair-counts-undone-debit](repair-counts-undone-debit.md): A debit that lost batches had undone was answered as if it stood.
- [repair-leaves-twin-incidents](repair-leaves-twin-incidents.md): A repair listed its lost call a second time, and mending both paid twice.
- [repair-of-plain-await-pays-twice](repair-of-plain-await-pays-twice.md): The repair of an awaited call paid twice, and was not refused.
- [repair-repeats-at-a-branch](repair-repeats-at-a-branch.md): A repair paid again at a branch that had opened since the loss.
- [repair-repeats-transfer](repair-repeats-transfer.md): The first repair of a lost call made its transfer again.
- [repair-repeats-what-stands](repair-repeats-what-stands.md): The manual's first, exact repair made a payment again that was listed as standing.
- [repaired-halt-comes-back](repaired-halt-comes-back.md): A halt that was repaired comes back when the checkpoint is damaged.
- [repeated-address-stops-failover](repeated-address-stops-failover.md): A repeated address stops failover in Python and TypeScript.
- [repeated-cancel-refunds-twice](repeated-cancel-refunds-twice.md): A cancel that was lost and repeated refunded twice.
- [replaced-disks-keep-serving](replaced-disks-keep-serving.md): Replaced disks that heard of a forced recovery in turn admitted each other again.
- [rerun-accepts-unsigned-close](rerun-accepts-unsigned-close.md): A second run wrote a close that no majority had signed.
- [restart-before-vouch-lets-both-sites-serve](restart-before-vouch-lets-both-sites-serve.md): Moved nodes that restarted before the operator vouched recorded no move, and both sites served.
- [restart-lets-expired-key-run-again](restart-lets-expired-key-run-again.md): A rolling restart let an expired text key run again.
- [restarted-survivor-archives-nothing](restarted-survivor-archives-nothing.md): A node that had restarted during the store's outage archived nothing once it had lost its leader.
- [restore-forgets-all-closes](restore-forgets-all-closes.md): After a restore no earlier close could be listed, read or written out.
- [restore-forgets-last-close](restore-forgets-last-close.md): After a restore, a close was compared with the cluster's first day.
- [restore-waits-for-old-store](restore-waits-for-old-store.md): A restore took 65 seconds if the old cluster's store hung.
- [restored-close-fails-its-check](restored-close-fails-its-check.md): A true close failed its check once a cluster that was restored to it had added to its history.
- [restored-gap-stops-backup-and-feeds](restored-gap-stops-backup-and-feeds.md): A cluster that was restored past a gap sent no latest batches to its store.
- [retired-method-frees-new-map](retired-method-frees-new-map.md): A retired method's name counted as a retired map.
- [retired-method-open-to-other-apps](retired-method-open-to-other-apps.md): A retired method still ran for new calls from another app.
- [returned-row-is-copied-unseen](returned-row-is-copied-unseen.md): Old code returned a row to another actor, and the copy lacked its new fields.
- [returned-row-is-still-copied](returned-row-is-still-copied.md): An old task copied a row that new code had returned, and the copy lacked its new fields.
- [reused-id-reads-old-feed](reused-id-reads-old-feed.md): Whoever reuses an id reads its predecessor's feed. **Fixed.**
- [rewritten-close-fails-its-check](rewritten-close-fails-its-check.md): The close that a cluster was restored to fails `--check --keys`, if that cluster writes it out again.
- [rollback-drops-null-from-message](rollback-drops-null-from-message.md): After a rollback, a timer that only the newer version understands runs on the older one, which ignores its `null` or fails on it.
- [rollback-ends-event-streams](rollback-ends-event-streams.md): One event of a type that a rollback had removed ended every client's stream.
- [rollback-refuses-update-in-place](rollback-refuses-update-in-place.md): After a rollback, a timer that adds 1 to each row pauses its vat as a "copy", though it moves nothing and the migration has the manual's `merge`.
- [rolling-restart-ends-quiet-feed](rolling-restart-ends-quiet-feed.md): A follower of a quiet feed gave up during a rolling restart.
- [rust-client-sends-nan-as-none](rust-client-sends-nan-as-none.md): The Rust client sent `Some(NaN)` as `None`.
- [rust-feed-stays-at-frozen-node](rust-feed-stays-at-frozen-node.md): A Rust feed whose `next` is one arm of a `select!` never leaves a frozen node.
- [rust-join-loses-update-again](rust-join-loses-update-again.md): Three more kinds of Rust join lose an update.
- [rust-sound-join-stalls](rust-sound-join-stalls.md): A Rust join that loses no update stalls half done.
- [rust-twins](rust-twins.md): Two bugs of old TypeScript code showed in Rust too.
- [scratch-state-writes-real-rows](scratch-state-writes-real-rows.md): In Rust, a second value of an actor's own type has the actor's real rows.
- [second-equal-transfer-called-mended](second-equal-transfer-called-mended.md): Of two equal lost credits, only one could be mended.
- [second-hop-makes-money](second-hop-makes-money.md): A payment through a clearing account stalled, and left 100 too much.
- [second-undo-of-destroy-fails](second-undo-of-destroy-fails.md): A request that closes a till of 150 and then fails is `stalled`, and the till comes back with 100: its row is gone.
- [secure-start-outlasts-timeout](secure-start-outlasts-timeout.md): A secure node that had just started held requests beyond their time limit.
- [seed-variable-overrules-seeds](seed-variable-overrules-seeds.md): `CRANK_SEED` overruled `crank test --seeds` in silence.
- [short-change-outlives-deadline](short-change-outlives-deadline.md): A transfer that is short of one asset takes no place in its line and outlives its deadline, while a branch holds rights to another asset.
- [short-lived-actor-loses-last-event](short-lived-actor-loses-last-event.md): A stream missed the last event of an actor that ended just after letting it in.
- [sibling-repairs-stall-midway](sibling-repairs-stall-midway.md): The repairs of different calls of one request stalled midway.
- [slow-answer-cuts-rust-stream](slow-answer-cuts-rust-stream.md): The Rust client never got a large result over a slow link.
- [slow-answer-never-heard](slow-answer-never-heard.md): An answer after half of the timeout was never heard.
- [slow-trace-never-arrives](slow-trace-never-arrives.md): A slow trace never reached a client.
- [slow-upload-never-arrives](slow-upload-never-arrives.md): A body that needed over ten seconds never arrived.
- [snapshot-history-open-to-all](snapshot-history-open-to-all.md): The folder of `crank snapshot --history` was open to all users.
- [snapshot-reads-shut-others-out](snapshot-reads-shut-others-out.md): One firm's reads of a snapshot had all others refused.
- [sound-join-stalls](sound-join-stalls.md): An isolated method whose arms each collect 100 and add it with `+=` stalls half done at every call, with no other client.
- [sound-undo-stalls](sound-undo-stalls.md): A request stalled because its undo rightly left a counter of ids.
- [split-actor-blocks-event-stream](split-actor-blocks-event-stream.md): A guarded actor's branch stopped its kernel's stream of events.
- [split-successor-leaks-events](split-successor-leaks-events.md): A stream got the events of a split successor whose guard refused it.
- [stale-copies-bar-live-folders](stale-copies-bar-live-folders.md): Stale copies that booted while the cluster was down barred its own folders.
- [stale-store-exports-as-whole](stale-store-exports-as-whole.md): An export from the store passed as whole though a kernel had stopped uploading.
- [stall-raises-no-alert](stall-raises-no-alert.md): A request stalls, so the books do not balance, and no metric changes: `CrankRequestStalled` never fires, no node logs anything, and `crank status` is green.
- [stalled-request-still-makes-money](stalled-request-still-makes-money.md): A stalled request still makes money if its credit and its debit are in different tasks.
- [standing-order-is-never-undone-again](standing-order-is-never-undone-again.md): After a forced recovery, every later failure of a standing order stalls. **Open.**
- [stateless-actor-cannot-refuse](stateless-actor-cannot-refuse.md): An actor that stored nothing could not shut an open stream out.
- [stuck-cancel-hangs-request](stuck-cancel-hangs-request.md): A request that ends by itself in 3 s never ends once a client has tried to cancel it: it is neither cancelled nor finished, in a healthy cluster.
- [successor-made-after-switch-is-hit](successor-made-after-switch-is-hit.md): Work for an actor that was destroyed before `crank rules 3` changes a successor that is made afterwards. **Fixed in part.**
- [successor-reads-old-feed](successor-reads-old-feed.md): A new actor's guard opens the events of the destroyed actor that had its name. **No bug.**
- [suspended-node-runs-old-key-again](suspended-node-runs-old-key-again.md): A node that had been suspended ran a text key a second time.
- [switch-after-loss-withholds-nothing](switch-after-loss-withholds-nothing.md): A payment was made twice if the loss came before the switch of rules.
- [switch-locks-out-needed-build](switch-locks-out-needed-build.md): A switch of rules that failed locked out the build that the kernels waited for.
- [test-passes-without-running](test-passes-without-running.md): `crank test` passes though it has run nothing, or one seed of a thousand.
- [text-keys-pass-the-door](text-keys-pass-the-door.md): Calls that waited for a search of their keys filled a node's memory.
- [throttled-leader-keeps-the-lead](throttled-leader-keeps-the-lead.md): A leader that signals keep stopping does not give way. **Fixed.**
- [timely-funds-refused-as-short](timely-funds-refused-as-short.md): A transfer is refused as short, though its funds came seconds before the deadline.
- [timer-stays-on-old-code](timer-stays-on-old-code.md): A timer that set itself again ran the old code for ever.
- [timer-still-on-rolled-back-code](timer-still-on-rolled-back-code.md): After a rollback, a timer that sets itself again still runs the faulty code for ever, if its argument has a random id, a set or a map with integer keys.
- [trace-of-expired-transfer-never-ends](trace-of-expired-transfer-never-ends.md): The trace of a transfer that expired, or was cancelled while it waited for funds, ends for ever with "still on its way ...: the end of a sleep or wait".
- [trace-omits-confirmed-cancel](trace-omits-confirmed-cancel.md): A trace left out a cancel if it found the outcome without it.
- [trace-omits-decision](trace-omits-decision.md): A trace said `stalled` after an operator had let its request succeed.
- [trace-omits-what-follows-upgrade](trace-omits-what-follows-upgrade.md): A trace left out the repairs and the cancel that came after an upgrade.
- [transfer-settles-after-deadline](transfer-settles-after-deadline.md): A transfer is made after its deadline.
- [true-conflict-never-heard](true-conflict-never-heard.md): After one 503, a server's true 409 ("the seat is taken") is retried until the timeout, and the request stalls.
- [ts-arm-misses-change-in-long-list](ts-arm-misses-change-in-long-list.md): A TypeScript arm overwrites another's change inside a long list.
- [ts-arm-removes-wrong-item](ts-arm-removes-wrong-item.md): An arm of a `Promise.all` removes the wrong item from a list, with 200.
- [ts-burst-over-tls-collapses](ts-burst-over-tls-collapses.md): A TypeScript client with a short timeout gives up a whole burst of calls over TLS.
- [ts-constructor-rows-run-out-of-fuel](ts-constructor-rows-run-out-of-fuel.md): A constructor that fills or adjusts many rows runs out of fuel.
- [ts-default-closure-sees-old-parameter](ts-default-closure-sees-old-parameter.md): A closure in a default value never sees another parameter change.
- [ts-ended-call-called-running](ts-ended-call-called-running.md): The TypeScript client reports ended calls as running, beside others that time out.
- [ts-first-rows-break-views](ts-first-rows-break-views.md): Every view of a TypeScript actor that begins with rows fails with 422 until some method has run on it.
- [ts-grouped-arms-run-out-of-fuel](ts-grouped-arms-run-out-of-fuel.md): Many arms that read a large field run out of fuel.
- [ts-idle-step-is-undone](ts-idle-step-is-undone.md): A TypeScript step that changes nothing still registers its undo.
- [ts-idle-step-still-undone](ts-idle-step-still-undone.md): A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was.
- [ts-kept-events-run-out-of-fuel](ts-kept-events-run-out-of-fuel.md): A TypeScript step that keeps an event for each of 200 debits runs out of fuel.
- [ts-kept-field-divides-step](ts-kept-field-divides-step.md): A TypeScript step that debits, keeps a field and takes the debit back is refunded.
- [ts-kept-undefined-stalls](ts-kept-undefined-stalls.md): A TypeScript request that has only kept `this.note = undefined` stalls, where it should fail.
- [ts-long-strings-are-unequal](ts-long-strings-are-unequal.md): In TypeScript, `==` said that two equal long strings differed.
- [ts-loop-pays-wrong-payee](ts-loop-pays-wrong-payee.md): In TypeScript, a closure saw the variables of its loop's next round.
- [ts-migration-with-defaults-shuts-actors](ts-migration-with-defaults-shuts-actors.md): A TypeScript migration that reads the time and discards it shuts its actors.
- [ts-month-zero-is-a-date](ts-month-zero-is-a-date.md): `Date.parse("2023-00-01")` gives a day in 2000.
- [ts-negative-bigint-compares-backwards](ts-negative-bigint-compares-backwards.md): In TypeScript, a negative `bigint` compared backwards with a negative `number`.
- [ts-number-rounds-long-integer](ts-number-rounds-long-integer.md): A TypeScript `number` or `unknown` rounds an integer of more than 64 bits in silence, though it refuses or keeps a smaller one.
- [ts-private-fields-stored-as-nothing](ts-private-fields-stored-as-nothing.md): A TypeScript object with `#private` fields is stored as `{}` in an `unknown`, with 200, although it has getters and a `toJSON`.
- [ts-record-misses-its-key](ts-record-misses-its-key.md): In TypeScript, a record did not find a key that it had just been given.
- [ts-response-json-stalls](ts-response-json-stalls.md): `response.json()` runs out of fuel on 150 KB.
- [ts-row-still-never-readable](ts-row-still-never-readable.md): A TypeScript row that grows after a wait can never be read.
- [ts-set-keeps-duplicates](ts-set-keeps-duplicates.md): In TypeScript, a `Set` did not find an equal long string.
- [ts-small-calls-refused-as-too-large](ts-small-calls-refused-as-too-large.md): Behind nginx, the TypeScript client ended small calls as `too_large`.
- [ts-state-never-readable](ts-state-never-readable.md): A TypeScript actor can store, with 200, fields that it can never read again.
- [ts-table-shows-in-new-object](ts-table-shows-in-new-object.md): A table shows in the value of a new TypeScript object.
- [ts-undo-steps-run-out-of-fuel](ts-undo-steps-run-out-of-fuel.md): A TypeScript method that changes 50 rows, each with its undo, runs out of fuel if its actor has about 13 KB of fields.
- [ts-union-comes-back-as-another](ts-union-comes-back-as-another.md): A TypeScript value of a union comes back as another alternative, if that one only adds members that may be null.
- [ts-unknown-loses-unlisted-members](ts-unknown-loses-unlisted-members.md): A stored `unknown` loses an array's extra members, and those of an object that are not enumerable.
- [ts-wake-up-is-lost](ts-wake-up-is-lost.md): A TypeScript `waitUntil` sleeps to its timeout although its condition holds, if its own handler has changed a field and changed it back in that crank.
- [ts-wake-up-lost-on-first-call](ts-wake-up-lost-on-first-call.md): A TypeScript wait sleeps on in an actor's first call.
- [twice-relayed-timers-pass-the-bound](twice-relayed-timers-pass-the-bound.md): Timers filled a node's memory if their messages were relayed over further kernels.
- [two-doubles-shut-a-kernel](two-doubles-shut-a-kernel.md): A simulated kernel stayed shut after a move to two nodes that each had two machines. **No bug.**
- [undo-dropped-after-destroy](undo-dropped-after-destroy.md): A request ends as `failed`, with no incident, and has made or lost money: 100 became 200 in one case, and 0 in the other.
- [undo-hits-successor](undo-hits-successor.md): An undo of a destroyed actor runs on the next actor of that name.
- [undo-overtaken-at-split-actor](undo-overtaken-at-split-actor.md): A request that fails cleanly on a whole firm stalls on a split one, and leaves it 100 in cash that it never had.
- [undo-sent-after-success](undo-sent-after-success.md): A charge is refunded after its request got 200.
- [undone-destroy-fails-across-switch](undone-destroy-fails-across-switch.md): A request that is open at `crank rules 3` stalls if it has to undo a `destroy`.
- [undone-destroy-strands-handlers](undone-destroy-strands-handlers.md): A request that is `failed` makes another lose 100: that one stalls with "till/b does not exist", though the till does.
- [unlisted-tail-exports-as-whole](unlisted-tail-exports-as-whole.md): An export passed though the later parts of a tail were gone.
- [unreached-server-stalls-request](unreached-server-stalls-request.md): A short call to a server that could not be reached stalled its request.
- [unread-lists-fill-memory](unread-lists-fill-memory.md): Unread lists of actors filled a node's memory.
- [unrecorded-move-lets-both-sites-serve](unrecorded-move-lets-both-sites-serve.md): A move that succeeded at its second attempt was not recorded, and both sites served.
- [unrelated-pause-keeps-timer-from-ending-flood](unrelated-pause-keeps-timer-from-ending-flood.md): An unrelated pause kept a timer from ending its own flood.
- [unset-field-pauses-old-task](unset-field-pauses-old-task.md): An optional field that was set nowhere paused the vat of an old task.
- [upgrade-moves-kernels-to-lost-disks](upgrade-moves-kernels-to-lost-disks.md): An upgrade moved replicas to stand-ins, whose data it threw away.
- [upgrade-pauses-task-that-only-reads](upgrade-pauses-task-that-only-reads.md): An upgrade pauses the vat of an old task that only reads an array in its actor's fields.
- [upgraded-gap-stops-backup](upgraded-gap-stops-backup.md): After `crank upgrade --accept-gaps`, the shared store lacked every call since the last checkpoint.
- [upgraded-row-still-undone](upgraded-row-still-undone.md): After an upgrade, a step that writes a row back unchanged has its undo sent.
- [upgraded-store-cannot-be-restored](upgraded-store-cannot-be-restored.md): After an upgrade, a backup that passed its replay could not be restored.
- [view-after-rollback-pauses-its-actor](view-after-rollback-pauses-its-actor.md): After a rollback, a view that returns very many rows to a handler pauses its actor.
- [viewed-row-is-copied-unseen](viewed-row-is-copied-unseen.md): After a rollback, old code copies a frozen card that another actor's view has returned, and the copy is thawed.
- [waiting-transfers-have-no-bound](waiting-transfers-have-no-bound.md): One request's waiting transfers took four times its room.
- [what-if-misses-isolation](what-if-misses-isolation.md): `crank what-if --check` passes a candidate that would have given other answers and other balances.
- [what-if-shows-false-difference](what-if-shows-false-difference.md): `what-if` showed a payment that both sides made for only one.
- [wholly-undone-callee-stalls](wholly-undone-callee-stalls.md): A callee stalled though its request's undos put every field back.
- [wholly-undone-request-stalls](wholly-undone-request-stalls.md): A request stalled though its undos had put every field back.
- [withholding-notice-blocks-close](withholding-notice-blocks-close.md): The notice that a kernel withholds calls blocked every close.
- [witness-of-abandoned-move-displaces-nodes](witness-of-abandoned-move-displaces-nodes.md): A node that started late made running nodes exit, for copies that were deleted.
- [younger-takes-second-asset](younger-takes-second-asset.md): A younger transfer gets the shares that an older one lacks and waits for.

## Since 627c58c1

Each says whether it is open.

- [accept-installs-an-earlier-result](accept-installs-an-earlier-result.md): `--accept` installed the result of an earlier run that had no store.
- [accept-overlooks-a-new-gap](accept-overlooks-a-new-gap.md): `crank recover --accept` overlooked a gap that had opened since the report.
- [actor-made-at-a-close-cannot-be-read](actor-made-at-a-close-cannot-be-read.md): An actor that was made at a close could not be read at it.
- [actors-topic-passes-for-a-retraction](actors-topic-passes-for-a-retraction.md): An actor's event passed for a retraction.
- [added-record-loses-its-argument](added-record-loses-its-argument.md): An added record with a misspelt member ran with no argument.
- [added-record-of-a-reused-batch-is-ignored](added-record-of-a-reused-batch-is-ignored.md): `recover --add` ignored a record whose batch's number had been used again.
- [added-record-with-a-round-price-is-revoked](added-record-with-a-round-price-is-revoked.md): An added record was revoked since its client wrote 10.0 as 10.
- [added-request-has-no-trace](added-request-has-no-trace.md): A request that a recovery had added could not be traced.
- [added-requests-do-not-save-thin-trades](added-requests-do-not-save-thin-trades.md): A recovery revokes trades of scarce assets, though every lost request was given back.
- [added-requests-later-steps-run-last](added-requests-later-steps-run-last.md): `recover --add` runs a lost request's later steps after all other records.
- [after-now-skips-events](after-now-skips-events.md): `--after now` skipped events.
- [allocators-reserve-leaves-no-room](allocators-reserve-leaves-no-room.md): Under `ulimit -d`, the allocator's reserve left no room for threads.
- [background-job-stalls-the-redo](background-job-stalls-the-redo.md): A job in the background stalled the redo.
- [build-ships-stale-dependency](build-ships-stale-dependency.md): `crank build` ships an old npm dependency.
- [busy-contract-moves-to-its-firm](busy-contract-moves-to-its-firm.md): One busy contract's trades get no answer for 15 to 30 s.
- [call-overtakes-earlier-send](call-overtakes-earlier-send.md): A call overtook an earlier message of its own transaction.
- [callees-migration-drops-timer](callees-migration-drops-timer.md): A callee's failing migration made a timer a dead letter.
- [calls-pile-up-behind-a-small-window](calls-pile-up-behind-a-small-window.md): Calls pile up for a dead kernel behind a small window.
- [calls-that-need-a-swamped-kernel-wait-for-seconds](calls-that-need-a-swamped-kernel-wait-for-seconds.md): Calls that need a kernel which is swamped by packets wait for seconds.
- [calls-to-dead-kernel-lock-healthy-actors](calls-to-dead-kernel-lock-healthy-actors.md): Calls to a dead kernel locked healthy actors.
- [cancel-at-the-cut-gets-no-notice](cancel-at-the-cut-gets-no-notice.md): A cancel that was open at a recovery's cut never got its notice.
- [cancel-misses-answered-timer](cancel-misses-answered-timer.md): A cancel missed the timer of a confirmed request.
- [cancel-scans-all-open-transactions](cancel-scans-all-open-transactions.md): A cancel scanned all open transactions.
- [cancelled-timer-keeps-its-place](cancelled-timer-keeps-its-place.md): A cancelled timer kept its place in a line.
- [cancels-pass-the-kernels-backlog](cancels-pass-the-kernels-backlog.md): Cancels pass a kernel's quota of waiting requests.
- [client-returns-only-to-a-dead-address](client-returns-only-to-a-dead-address.md): Four clients never returned to their site if their first address was down at the start.
- [clients-do-not-keep-to-their-site](clients-do-not-keep-to-their-site.md): Go and Java knew no sites, and no client returned to its own.
- [close-of-format-6-cannot-be-checked](close-of-format-6-cannot-be-checked.md): A close of format 6 could not be checked.
- [close-passes-over-a-timers-dead-letter](close-passes-over-a-timers-dead-letter.md): A close passed over a timer's dead letter.
- [close-passes-over-half-a-trade-in-escrows](close-passes-over-half-a-trade-in-escrows.md): A close passed with half of a trade in the escrows.
- [close-passes-over-half-a-trade-in-fields](close-passes-over-half-a-trade-in-fields.md): A close said that no trade was open beside a timer that owed an amount to a field.
- [closes-since-recovery-not-restored](closes-since-recovery-not-restored.md): A restore lacked the closes since a recovery.
- [common-deadline-blames-healthy-party](common-deadline-blames-healthy-party.md): A common deadline blamed a healthy party.
- [common-deadline-exhausts-memory](common-deadline-exhausts-memory.md): A common deadline exhausted every node's memory.
- [console-says-all-is-well](console-says-all-is-well.md): The console said that all was well when it was not.
- [console-settles-a-trade-that-it-did-not-make](console-settles-a-trade-that-it-did-not-make.md): The console showed an old answer for a new trade.
- [console-smaller-faults](console-smaller-faults.md): The console's smaller faults.
- [credit-lands-in-destroyed-actor](credit-lands-in-destroyed-actor.md): A payment into a destroyed actor got 200.
- [damage-sends-a-restore-to-before-the-recovery](damage-sends-a-restore-to-before-the-recovery.md): Damage sent a restore back to before the last recovery.
- [damaged-description-stops-a-recovery](damaged-description-stops-a-recovery.md): A stray file among the stored snapshots stopped a recovery in a cluster.
- [dead-middle-kernel-keeps-locks](dead-middle-kernel-keeps-locks.md): The end of a chain stayed locked while its middle was down.
- [dead-standbys-are-never-replaced](dead-standbys-are-never-replaced.md): Dead standbys were never replaced once all had died.
- [deadline-never-comes-for-a-new-id](deadline-never-comes-for-a-new-id.md): A deadline of `now + X` never came if each attempt made a new id.
- [death-in-install-leaves-no-control-plane](death-in-install-leaves-no-control-plane.md): A death during an install left no control plane.
- [debit-passes-credit-at-a-split](debit-passes-credit-at-a-split.md): A debit passed a credit at a split.
- [deliveries-table-loses-moved-trades](deliveries-table-loses-moved-trades.md): The table of deliveries lost the trades with a busy actor.
- [deploy-makes-a-callee-a-workflow](deploy-makes-a-callee-a-workflow.md): A deploy made a transaction's callee a workflow.
- [dividend-takes-the-square-of-its-holders](dividend-takes-the-square-of-its-holders.md): Calls in turn take the square of their number.
- [drain-of-a-standby-stops-its-kernel](drain-of-a-standby-stops-its-kernel.md): The drain of a standby stopped its kernel while another was down.
- [draining-leader-leaves-its-site](draining-leader-leaves-its-site.md): A leader that drained handed over to another site.
- [earlier-key-seems-to-have-two-principals](earlier-key-seems-to-have-two-principals.md): A key from before an upgrade seems to have two principals.
- [earlier-stall-is-traced-as-stalled](earlier-stall-is-traced-as-stalled.md): The trace of a stall from before an upgrade lacked the operator's decision.
- [earlier-trace-calls-a-fired-timer-pending](earlier-trace-calls-a-fired-timer-pending.md): A trace from before an upgrade calls a transaction's timer pending, though it has fired.
- [earlier-trace-ends-at-a-redone-wake](earlier-trace-ends-at-a-redone-wake.md): A sleep or timer from before an upgrade had no trace once a recovery had redone it.
- [echoed-secret-enters-the-history](echoed-secret-enters-the-history.md): A secret that a server repeated in another encoding entered the history.
- [ended-wait-leaves-a-claim-for-good](ended-wait-leaves-a-claim-for-good.md): A line counted a claim that nobody had.
- [event-without-json-decodes-as-zero](event-without-json-decodes-as-zero.md): Go and Java decoded an event that JSON cannot hold.
- [expired-wait-keeps-its-place](expired-wait-keeps-its-place.md): A wait kept its place after its deadline.
- [export-finds-a-later-time](export-finds-a-later-time.md): In an export, going to a time showed a later delivery.
- [extended-deadline-is-ignored](extended-deadline-is-ignored.md): A wait ended at a deadline that had been extended.
- [failed-call-keeps-its-effect](failed-call-keeps-its-effect.md): A call in a transaction threw a failure, and its effect was committed.
- [failed-callees-event-passes-an-end](failed-callees-event-passes-an-end.md): A callee that failed after its actor's `destroy` still published its event.
- [failed-migration-is-called-an-actor-error](failed-migration-is-called-an-actor-error.md): A migration that failed on another kernel was called `actor_error`.
- [fast-clock-revives-an-issuers-key](fast-clock-revives-an-issuers-key.md): One fast clock brought a withdrawn key back on every node.
- [feed-ends-though-token-is-renewed](feed-ends-though-token-is-renewed.md): Go's and Java's feeds ended though their token was renewed.
- [first-build-has-another-hash](first-build-has-another-hash.md): The first Rust build on a machine has another hash.
- [forced-removal-gives-a-site-a-majority](forced-removal-gives-a-site-a-majority.md): A forced removal could give one of three sites a majority.
- [format-5-task-hides-a-waiting-trade](format-5-task-hides-a-waiting-trade.md): A task of format 5 hid a waiting trade.
- [forwarded-transaction-ignores-cancel](forwarded-transaction-ignores-cancel.md): A cancel never found a transaction that was forwarded to.
- [forwarder-draws-twice-and-keeps-its-debit](forwarder-draws-twice-and-keeps-its-debit.md): A method with no mark that forwards to a workflow draws its random values twice.
- [forwarder-drops-its-callees-fuel](forwarder-drops-its-callees-fuel.md): A method with no mark drops the fuel of the method that it forwards to.
- [forwarders-draw-the-same-values](forwarders-draw-the-same-values.md): Two forwarders in a row drew the same random values.
- [frozen-sink-blocks-the-next](frozen-sink-blocks-the-next.md): A sink that froze in a COPY blocked every other.
- [full-disk-leaves-half-files](full-disk-leaves-half-files.md): After a full disk, `snapshot`, `history keys` and `history parquet` could not be run again.
- [funded-trade-refused-for-a-failed-one](funded-trade-refused-for-a-failed-one.md): A funded trade was refused for one that failed.
- [funds-wake-only-64](funds-wake-only-64.md): Ample funds woke only 64 waiters.
- [gap-beside-running-nodes-gets-no-checkpoint](gap-beside-running-nodes-gets-no-checkpoint.md): A gap that opens while nodes run gets no checkpoint after it.
- [go-and-java-alter-rare-values](go-and-java-alter-rare-values.md): Go and Java altered a few more values.
- [go-and-java-give-values-that-are-not-the-actors](go-and-java-give-values-that-are-not-the-actors.md): Go and Java give values that are not the actor's.
- [go-and-java-round-integers](go-and-java-round-integers.md): Go and Java rounded integers.
- [halted-standby-is-never-repaired](halted-standby-is-never-repaired.md): A halted standby was never repaired.
- [hash-depends-on-the-checkouts-path](hash-depends-on-the-checkouts-path.md): A Rust app's hash depends on its checkout's path.
- [helper-rolls-back-a-confirmed-payment](helper-rolls-back-a-confirmed-payment.md): A helper's roll-back dropped payments that the answer confirmed.
- [history-of-a-close-has-half-trades](history-of-a-close-has-half-trades.md): A close's history had half of a trade.
- [idle-cluster-refuses-reads](idle-cluster-refuses-reads.md): An idle cluster refuses reads of split actors.
- [imbalance-after-a-recovery](imbalance-after-a-recovery.md): After a recovery, a close compared with the wrong sum, or with none.
- [in-flight-lists-messages-never-sent](in-flight-lists-messages-never-sent.md): `in_flight` listed messages that were never sent.
- [isolated-method-misses-confirmed-row](isolated-method-misses-confirmed-row.md): An isolated method acted on a row that had been changed.
- [issuers-key-is-not-taken](issuers-key-is-not-taken.md): A new key under an old name, or one with padding, shut users out.
- [java-client-trusts-idle-connections](java-client-trusts-idle-connections.md): Java's client trusted idle connections.
- [join-fails-its-other-arms](join-fails-its-other-arms.md): A join's healthy calls failed with another's message.
- [judge-knows-no-moved-root](judge-knows-no-moved-root.md): The judge of chaos runs knew of no moved root.
- [kafka-doubles-events-after-a-plain-restore](kafka-doubles-events-after-a-plain-restore.md): After a restore from an export, a sink with a new folder doubled Kafka's events.
- [kafka-keeps-lost-events-after-a-new-folder](kafka-keeps-lost-events-after-a-new-folder.md): Kafka keeps a lost event if a recovery comes while a sink repeats its history.
- [kafka-keeps-lost-events-beside-an-old-folder](kafka-keeps-lost-events-beside-an-old-folder.md): Kafka kept lost events if the sink's folder was an old copy.
- [kafka-keeps-revoked-events](kafka-keeps-revoked-events.md): Kafka kept revoked events if the sink's folder was lost.
- [kafka-retraction-comes-again-too-late](kafka-retraction-comes-again-too-late.md): A sink that repeated its history took back all events since a recovery.
- [kafka-sink-exits-in-an-outage](kafka-sink-exits-in-an-outage.md): A sink to Kafka exited in an outage.
- [kept-changes-vanish](kept-changes-vanish.md): What a failed workflow had kept vanished in a recovery.
- [key-of-format-5-that-expires-in-format-8-runs-again](key-of-format-5-that-expires-in-format-8-runs-again.md): A key of format 5 that expired in format 8 ran again.
- [large-callee-never-ends](large-callee-never-ends.md): A large callee never ended.
- [large-slow-calls-are-given-up](large-slow-calls-are-given-up.md): Large, slow calls were given up.
- [late-commit-gives-event-to-the-wrong-owner](late-commit-gives-event-to-the-wrong-owner.md): An event and the next request's `destroy` changed places, with no fault.
- [late-funds-pay-a-waiter](late-funds-pay-a-waiter.md): Funds that came after the deadline paid a waiter.
- [late-funds-without-a-history](late-funds-without-a-history.md): Late funds paid a change whose home had kept no history.
- [late-funds-without-a-place](late-funds-without-a-place.md): Late funds paid a change that had no place.
- [late-message-overtakes-whole-redo](late-message-overtakes-whole-redo.md): A late message was delivered first in a redo.
- [late-names-a-healthy-party](late-names-a-healthy-party.md): A transfer that was short was called late, and named a healthy party.
- [late-transfer-is-undone-though-never-made](late-transfer-is-undone-though-never-made.md): A refused transfer ran backwards.
- [later-event-and-reply-pass-a-commit](later-event-and-reply-pass-a-commit.md): An event or a reply passed that of a confirmed request.
- [leader-cut-off-from-its-standbys-stays](leader-cut-off-from-its-standbys-stays.md): A leader that alone was cut off from its standbys stayed leader.
- [line-does-not-hold-during-a-recall](line-does-not-hold-during-a-recall.md): A line does not hold during a recall.
- [list-says-safe-but-promotion-pays-twice](list-says-safe-but-promotion-pays-twice.md): The list called a site safe to lose while no standby had the history.
- [list-says-safe-though-a-disk-is-full](list-says-safe-though-a-disk-is-full.md): The list called a site safe to lose while a disk in another was full.
- [list-says-safe-though-a-link-is-cut](list-says-safe-though-a-link-is-cut.md): The list called a site safe to lose while the link between the others was cut.
- [located-absent-is-stale](located-absent-is-stale.md): A transaction found an actor absent, and saw its opening.
- [locks-kept-behind-a-message](locks-kept-behind-a-message.md): A call kept its locks behind a message.
- [long-call-starves-for-ever](long-call-starves-for-ever.md): A long call starved.
- [lost-list-omits-reservations](lost-list-omits-reservations.md): A recovery does not list a lost request that has only made reservations.
- [lost-store-after-a-recovery](lost-store-after-a-recovery.md): After a recovery, the manual's way to replace a lost store kept every node from starting.
- [lost-timer-or-message-is-in-no-list](lost-timer-or-message-is-in-no-list.md): A timer or a message that only lost batches ran is in no list.
- [many-retractions-stop-the-sink](many-retractions-stop-the-sink.md): Many retractions stopped a sink.
- [many-sends-then-a-call-take-minutes](many-sends-then-a-call-take-minutes.md): Thousands of messages and then a call block their receiver.
- [memory-image-is-not-sealed](memory-image-is-not-sealed.md): A module's first instance failed now and then.
- [messages-to-busy-actors-are-never-refused](messages-to-busy-actors-are-never-refused.md): Requests were never refused whose messages waited for busy actors.
- [messages-wait-for-each-others-lanes](messages-wait-for-each-others-lanes.md): Messages waited for each other's lanes for ever.
- [migration-uses-up-transactions-fuel](migration-uses-up-transactions-fuel.md): A migration of rows uses up a transaction's fuel.
- [min-batch-read-needs-another-kernel](min-batch-read-needs-another-kernel.md): A read with `min_batch` needed another kernel.
- [named-batch-ignores-batches](named-batch-ignores-batches.md): The outside check's rule `named-batch` objected to true reads.
- [nested-calls-break-traces](nested-calls-break-traces.md): Nested calls broke traces.
- [new-constructor-orphans-amounts](new-constructor-orphans-amounts.md): A new constructor orphaned an actor's amounts.
- [new-line-hides-the-last-credit](new-line-hides-the-last-credit.md): A funded change failed as late, though no credit had come.
- [new-transaction-calls-old-code](new-transaction-calls-old-code.md): After a rollback, a transaction's call could get a result that it cannot read.
- [next-bill-inherits-a-deadline](next-bill-inherits-a-deadline.md): The next bill got the deadline of one that was overdue.
- [next-owner-reads-earlier-events](next-owner-reads-earlier-events.md): A name's next owner read the events of the last.
- [no-alert-for-the-voters-site](no-alert-for-the-voters-site.md): `CrankSiteDown` could not fire for the voters' site.
- [no-memory-for-a-stack-halts-for-good](no-memory-for-a-stack-halts-for-good.md): A lack of memory halted replicas for good.
- [nul-in-data-breaks-the-table](nul-in-data-breaks-the-table.md): A NUL in an event's data broke its table.
- [old-folder-makes-a-kernel-count-as-whole](old-folder-makes-a-kernel-count-as-whole.md): An old copy of a folder made a kernel count as whole.
- [old-index-is-not-signed](old-index-is-not-signed.md): Events and answers from before an upgrade were covered by no signature.
- [old-nodes-confirm-beside-the-restored-cluster](old-nodes-confirm-beside-the-restored-cluster.md): Old nodes confirmed requests beside the restored cluster (L1).
- [older-key-cannot-be-traced](older-key-cannot-be-traced.md): `crank trace --key` denied a request of format 5 or 6.
- [one-gap-refuses-all-text-keys-after-an-upgrade](one-gap-refuses-all-text-keys-after-an-upgrade.md): One gap in the history makes an upgraded kernel refuse all text keys.
- [one-infinity-hides-an-actor-from-assertions](one-infinity-hides-an-actor-from-assertions.md): One infinity hid an actor from assertions.
- [one-transaction-holds-its-kernel](one-transaction-holds-its-kernel.md): One large transaction holds its kernel.
- [open-call-is-sent-again-after-a-restore](open-call-is-sent-again-after-a-restore.md): A call that was open at the cut was sent again, and could be in no list.
- [overlapping-secret-enters-the-history](overlapping-secret-enters-the-history.md): A password entered the history if another secret was a part of it.
- [own-message-passes-an-earlier-one](own-message-passes-an-earlier-one.md): A transaction's own message passed an earlier one.
- [paid-outside-but-revoked-and-unlisted](paid-outside-but-revoked-and-unlisted.md): A request that a server outside had served was revoked.
- [paid-waiter-counts-twice](paid-waiter-counts-twice.md): A waiter that had just been paid counted twice.
- [parked-sender-and-receiver-wait-for-ever](parked-sender-and-receiver-wait-for-ever.md): A parked sender and its receiver waited for each other.
- [pause-puts-healthy-requests-on-trial](pause-puts-healthy-requests-on-trial.md): A pause kept healthy requests on trial.
- [paused-firm-pays-all-the-same](paused-firm-pays-all-the-same.md): A paused firm paid.
- [paused-payee-ties-up-the-payer](paused-payee-ties-up-the-payer.md): A paused payee ties up its payer.
- [pausing-a-hot-actor-locks-its-partners](pausing-a-hot-actor-locks-its-partners.md): Pausing a hot actor shut its partners.
- [payment-by-message-left-in-half](payment-by-message-left-in-half.md): A redone request's message failed, and nothing said so.
- [plain-forward-keeps-its-debit](plain-forward-keeps-its-debit.md): A method with no mark kept its debit when its forward failed.
- [plan-reports-losses-that-are-none](plan-reports-losses-that-are-none.md): A plan reported losses that were none.
- [promotion-fails-on-a-gap](promotion-fails-on-a-gap.md): A checkpoint that followed a gap could not be recovered from.
- [promotion-needs-the-shared-store](promotion-needs-the-shared-store.md): Standbys could not be promoted without the shared store.
- [promotion-of-given-up-standbys](promotion-of-given-up-standbys.md): A promotion of standbys that were given up only warned of its loss (L2).
- [promotion-undoes-a-revocation](promotion-undoes-a-revocation.md): A promotion undid a revocation or a removal that had been confirmed.
- [promotion-waits-for-each-dead-node](promotion-waits-for-each-dead-node.md): A promotion took 25 s for each dead node.
- [read-of-busy-actor-needs-every-kernel](read-of-busy-actor-needs-every-kernel.md): A read of a busy, whole actor needed every kernel.
- [reader-causes-a-write-conflict](reader-causes-a-write-conflict.md): A transaction that only reads causes a write conflict.
- [reads-of-two-actors-fork](reads-of-two-actors-fork.md): Reads of two actors showed two transactions in opposite orders.
- [recovered-cluster-never-calls-the-dead](recovered-cluster-never-calls-the-dead.md): A recovered cluster does not call the nodes that it gave up.
- [recovery-asks-every-node-for-every-file](recovery-asks-every-node-for-every-file.md): A recovery asked every node for every file.
- [recovery-drops-a-forward](recovery-drops-a-forward.md): A recovery erased a request that forwarded to its own actor.
- [recovery-drops-the-standbys](recovery-drops-the-standbys.md): A recovery dropped the standbys and their bound.
- [recovery-during-deploy-revokes](recovery-during-deploy-revokes.md): A recovery revoked requests that had run during a deploy.
- [recovery-fails-at-the-seal-after-a-slow-probe](recovery-fails-at-the-seal-after-a-slow-probe.md): A recovery fails at the seal if a node has missed one probe.
- [recovery-fails-before-the-first-checkpoint](recovery-fails-before-the-first-checkpoint.md): A recovery failed if its survivor had yet to keep its first checkpoint.
- [recovery-fills-the-disks-it-installs-on](recovery-fills-the-disks-it-installs-on.md): A recovery fills the disks that it installs on.
- [recovery-forgets-a-close](recovery-forgets-a-close.md): A recovery forgot a close that its survivor had missed.
- [recovery-gives-events-to-the-wrong-owner](recovery-gives-events-to-the-wrong-owner.md): After a forced recovery, events go to the wrong owner of a name.
- [recovery-gives-kernels-to-unknown-nodes](recovery-gives-kernels-to-unknown-nodes.md): A recovery gave kernels to nodes that it had not asked.
- [recovery-goes-by-the-operators-clock](recovery-goes-by-the-operators-clock.md): A recovery dated its revocation by the operator's clock.
- [recovery-inherits-from-an-absent-store](recovery-inherits-from-an-absent-store.md): A recovery inherited from a store that was away.
- [recovery-keeps-a-damaged-segment](recovery-keeps-a-damaged-segment.md): A recovery kept a damaged segment, and gave no warning.
- [recovery-leaves-a-gap-in-the-index](recovery-leaves-a-gap-in-the-index.md): A recovery left a gap in the index of a busy node.
- [recovery-needs-all-history-on-each-disk](recovery-needs-all-history-on-each-disk.md): A recovery needs all history on each disk.
- [recovery-omits-a-lost-transfer](recovery-omits-a-lost-transfer.md): A lost transfer was not in the report.
- [recovery-past-upgrade-wrecks-cluster](recovery-past-upgrade-wrecks-cluster.md): A recovery that went back past an upgrade installed a broken history.
- [recovery-reads-a-segment-per-open-request](recovery-reads-a-segment-per-open-request.md): A recovery read a whole segment for each open request.
- [recovery-revives-revoked-token](recovery-revives-revoked-token.md): A recovery revived a revoked token.
- [recovery-revokes-a-long-waiter](recovery-revokes-a-long-waiter.md): A redo refused a request for the age of its key.
- [recovery-revokes-a-trade-at-a-paused-firm](recovery-revokes-a-trade-at-a-paused-firm.md): A redo refused a request at a paused vat.
- [recovery-sets-the-good-copy-aside](recovery-sets-the-good-copy-aside.md): A recovery set the only good copy of a segment aside.
- [redo-fails-a-caller-whose-lost-callee-succeeds](redo-fails-a-caller-whose-lost-callee-succeeds.md): A redo fails a caller whose lost callee now succeeds.
- [redo-keeps-what-a-callee-rolled-back](redo-keeps-what-a-callee-rolled-back.md): A recovery made a payment that a callee had rolled back.
- [redo-moves-an-incident](redo-moves-an-incident.md): A redo can move an incident, which is then open again.
- [redo-panics-at-a-rebate](redo-panics-at-a-rebate.md): A recovery panicked if a lost step credited what its request had debited.
- [redo-pays-with-late-funds](redo-pays-with-late-funds.md): A recovery paid a waiter with funds that came after its deadline.
- [redo-revokes-one-in-a-thousand](redo-revokes-one-in-a-thousand.md): A redo revokes a request without need in one story of a thousand.
- [redo-runs-old-requests-on-later-code](redo-runs-old-requests-on-later-code.md): Requests were redone on a later release.
- [refusal-older-than-the-reads-before-it](refusal-older-than-the-reads-before-it.md): A transaction sees a payment, and is then refused that money.
- [refused-behind-an-ended-place](refused-behind-an-ended-place.md): A waiter was refused for an older one that was never made.
- [refused-behind-an-unwanted-place](refused-behind-an-unwanted-place.md): A payment was refused behind a place that its transaction no longer wanted.
- [refused-request-leaves-a-note-for-the-next](refused-request-leaves-a-note-for-the-next.md): A refused request left a note for the next transaction, and replicas disagreed.
- [rehearsal-while-serving](rehearsal-while-serving.md): A rehearsal on snapshots of a busy cluster failed, and blamed the cluster.
- [repair-dropped-but-incident-closed](repair-dropped-but-incident-closed.md): A recovery dropped a repair, but closed its incident.
- [replaced-store-has-no-checkpoint](replaced-store-has-no-checkpoint.md): A replaced store could not be restored from.
- [request-that-wrote-nothing-now-charges-unlisted](request-that-wrote-nothing-now-charges-unlisted.md): After a recovery, a request that had written nothing changes a field unlisted.
- [reservation-kept-behind-a-dead-kernel](reservation-kept-behind-a-dead-kernel.md): A root kept its reservation while it waited behind a dead kernel.
- [restart-under-load-takes-several-times-the-memory](restart-under-load-takes-several-times-the-memory.md): A restart took several times the memory.
- [restore-is-silent-on-a-damaged-store](restore-is-silent-on-a-damaged-store.md): A restore said nothing of a damaged store.
- [restore-soon-after-recovery-loses-old-history](restore-soon-after-recovery-loses-old-history.md): A restore soon after a recovery lost old history.
- [restore-takes-an-earlier-generation](restore-takes-an-earlier-generation.md): A failed read made a restore take the history from before a recovery.
- [restore-with-its-own-authority-stops-nobody](restore-with-its-own-authority-stops-nobody.md): A restore under a new authority does not stop the old nodes.
- [revocation-at-a-node-without-archive-is-lost](revocation-at-a-node-without-archive-is-lost.md): A node without `--archive` confirmed a revocation that no store had.
- [revoked-principal-keeps-issuers-token](revoked-principal-keeps-issuers-token.md): An issuer's token outlived the revocation of its principal.
- [rollback-drops-saved-requests-limit](rollback-drops-saved-requests-limit.md): A saved request is run again by a version that cannot take it.
- [root-changes-have-no-bound](root-changes-have-no-bound.md): One transaction could take gigabytes.
- [running-sink-spoils-a-restore](running-sink-spoils-a-restore.md): A running sink spoiled a restore of its database.
- [search-misses-the-order-of-two-senders](search-misses-the-order-of-two-senders.md): The search for a serial order gave up on a right history.
- [second-calls-pile-up-for-dead-kernel](second-calls-pile-up-for-dead-kernel.md): Second calls piled up for a dead kernel.
- [second-forwarder-draws-twice](second-forwarder-draws-twice.md): The second of two forwarders draws twice, and so picks a workflow too rarely.
- [second-lock-queue-grows-without-bound](second-lock-queue-grows-without-bound.md): The queue at a second lock had no bound.
- [second-recovery-drops-all-it-redoes](second-recovery-drops-all-it-redoes.md): A second recovery installed a history without its redo.
- [second-recovery-lists-bare-ids](second-recovery-lists-bare-ids.md): A second recovery listed requests with no actor or key.
- [second-restore-stops-calling-the-first-cluster](second-restore-stops-calling-the-first-cluster.md): A second restore stopped calling the first cluster.
- [secret-with-a-space-enters-the-history](secret-with-a-space-enters-the-history.md): A secret with a space at its end entered the history.
- [seed-never-starts-beside-a-large-cluster](seed-never-starts-beside-a-large-cluster.md): A seed never started beside a large cluster.
- [short-hash-makes-recovery-revoke](short-hash-makes-recovery-revoke.md): Two requests with the same short hash were mixed up in a redo.
- [short-though-funds-were-confirmed](short-though-funds-were-confirmed.md): A payment was refused though its funds were confirmed in time.
- [sign-on-and-tracing-depart-from-the-manual](sign-on-and-tracing-depart-from-the-manual.md): Sign-on and tracing departed from the manual in six ways.
- [sink-deadlocks-a-restore](sink-deadlocks-a-restore.md): A sink deadlocks `pg_restore --single-transaction`.
- [sink-exits-while-its-schema-is-restored](sink-exits-while-its-schema-is-restored.md): A sink exits while its schema is restored.
- [sink-stays-with-dead-site](sink-stays-with-dead-site.md): The Rust client stayed with a dead site.
- [sink-stays-with-postgres-standby](sink-stays-with-postgres-standby.md): A sink stayed with a standby of Postgres.
- [sink-takes-another-cluster](sink-takes-another-cluster.md): A sink took another cluster's events.
- [sink-waits-for-ever-after-restore](sink-waits-for-ever-after-restore.md): A sink waited for ever after a restore.
- [sink-weakens-other-clients-of-a-pool](sink-weakens-other-clients-of-a-pool.md): A sink left its settings in a pool's session.
- [sink-writes-before-its-triggers-are-restored](sink-writes-before-its-triggers-are-restored.md): A sink writes before its table's triggers are restored.
- [sites-advise-giving-up-each-other](sites-advise-giving-up-each-other.md): After a cut in the midst of a switch, each site advised giving up the other.
- [sleep-ends-early-after-a-time-ahead](sleep-ends-early-after-a-time-ahead.md): A sleep ended early by its actor's own clock.
- [sleeper-draws-another-winner](sleeper-draws-another-winner.md): A workflow that was asleep at the cut drew other values.
- [slow-calls-use-up-the-allowance](slow-calls-use-up-the-allowance.md): Slow calls used up a principal's allowance.
- [slow-reads-make-a-kernel-unavailable](slow-reads-make-a-kernel-unavailable.md): Many slow reads make a kernel unavailable.
- [slow-trigger-stops-the-sink](slow-trigger-stops-the-sink.md): A slow trigger stopped a sink.
- [small-file-ruins-the-store](small-file-ruins-the-store.md): One damaged small file made the store useless, with no alert.
- [spans-of-another-request](spans-of-another-request.md): A trace in OpenTelemetry can hold another request's deliveries.
- [split-home-refuses-for-a-failed-trade](split-home-refuses-for-a-failed-trade.md): A split actor refused a funded trade for one that failed.
- [split-outlives-its-actor](split-outlives-its-actor.md): A split outlived its actor.
- [split-reorders-messages](split-reorders-messages.md): A split actor's messages arrived out of order.
- [sql-takes-columns-from-its-folders-name](sql-takes-columns-from-its-folders-name.md): `crank sql` took columns from its folder's name.
- [stale-read-fails-whole](stale-read-fails-whole.md): A transaction ran out of fuel on a stale value.
- [standbys-lack-the-outbound-settings](standbys-lack-the-outbound-settings.md): After a switch, calls outside failed because the standbys' nodes did not allow them.
- [state-total-never-had](state-total-never-had.md): `crank state` showed a split actor a total that it never had.
- [status-takes-a-cut-off-nodes-word](status-takes-a-cut-off-nodes-word.md): `crank status` takes a cut-off node's word.
- [step-undone-before-later-transfer](step-undone-before-later-transfer.md): A step was undone before the transfer that followed it.
- [store-lags-after-an-election](store-lags-after-an-election.md): The store lacked more than 2 s just after an election (L11).
- [stores-earlier-generations-and-closes](stores-earlier-generations-and-closes.md): Four small faults with a store's generations and closes.
- [stray-file-stops-a-recovery](stray-file-stops-a-recovery.md): A stray file in `snapshots/` stopped a recovery.
- [switch-cannot-be-taken-back](switch-cannot-be-taken-back.md): A switch cannot be taken back if most of the new site dies as it begins.
- [switch-confirms-a-revocation-too-soon](switch-confirms-a-revocation-too-soon.md): A revocation was confirmed in one site during a switch.
- [switch-stuck-half-way](switch-stuck-half-way.md): A switch could neither end nor be taken back once a standby had died.
- [tables-and-traces-after-a-recovery](tables-and-traces-after-a-recovery.md): After a recovery, tables counted a request up to six times, and traces stopped at a sleep.
- [task-of-an-answered-request-is-in-no-list](task-of-an-answered-request-is-in-no-list.md): A recovery does not list all work that lost batches may have run further.
- [test-kit-departs-from-the-cluster](test-kit-departs-from-the-cluster.md): The test kit departs from the cluster.
- [text-key-runs-again-after-a-gap](text-key-runs-again-after-a-gap.md): A text key ran again after a gap in the history (L16).
- [thin-funds-and-hot-fields-became-slow](thin-funds-and-hot-fields-became-slow.md): Thin funds and hot fields became slow.
- [third-site-takes-votes-beside-standbys](third-site-takes-votes-beside-standbys.md): A node with a mistyped site got a vote of every kernel.
- [time-goes-back-in-a-transaction](time-goes-back-in-a-transaction.md): An actor saw the time go back.
- [timer-cancel-stops-lone-kernel](timer-cancel-stops-lone-kernel.md): A cancel of a timer halted a cluster of one kernel.
- [token-from-a-fast-clock](token-from-a-fast-clock.md): A token that is signed offline by a fast clock outlives its principal's revocation.
- [trace-ends-at-withheld-call](trace-ends-at-withheld-call.md): A trace ended at a withheld call that an operator had answered.
- [trace-of-a-delivery-loses-its-request](trace-of-a-delivery-loses-its-request.md): The trace of a delivery lost its request.
- [trace-of-a-refund-has-no-request](trace-of-a-refund-has-no-request.md): The trace of a cancel's refund had no request.
- [trace-omits-redone-cancel](trace-omits-redone-cancel.md): After a recovery, the trace of a cancelled request had its debit, but no cancel, undo or outcome.
- [trace-omits-transactions-timers](trace-omits-transactions-timers.md): A trace left out a transaction's timers.
- [trace-picks-one-principals-key](trace-picks-one-principals-key.md): A trace by key picked one principal's request across an upgrade.
- [trade-stands-at-another-price](trade-stands-at-another-price.md): A redone trade stood with other amounts.
- [transactions-event-goes-to-the-wrong-owner](transactions-event-goes-to-the-wrong-owner.md): A transaction's event goes to the wrong owner of a name.
- [ts-timer-after-destroy-is-lost](ts-timer-after-destroy-is-lost.md): In TypeScript, a timer that is set after a destroy is lost.
- [two-finds-of-the-fuzzers](two-finds-of-the-fuzzers.md): A damaged parcel panicked a restore, and a zone lost a byte.
- [two-tests-lacked-their-preconditions](two-tests-lacked-their-preconditions.md): Two tests on real nodes failed now and then on a busy machine.
- [two-vats-wait-in-a-healed-cluster](two-vats-wait-in-a-healed-cluster.md): Two vats waited for each other in a healed cluster.
- [typed-files-are-misread](typed-files-are-misread.md): Slips in operators' files were taken in silence, or refused without their cause.
- [typescript-arms-lose-an-update](typescript-arms-lose-an-update.md): Two arms of a TypeScript transaction lost an update.
- [typescript-then-loop-overflows](typescript-then-loop-overflows.md): A loop through `then` overflows the stack after about 100 turns.
- [undo-by-another-actor-overtakes](undo-by-another-actor-overtakes.md): An undo that another actor sends overtakes its call.
- [undo-overtakes-beyond-128-timeouts](undo-overtakes-beyond-128-timeouts.md): Beyond 128 timeouts, undos overtake their calls.
- [undo-overtakes-call-that-waited](undo-overtakes-call-that-waited.md): An undo overtook a call that had waited for room.
- [undo-overtakes-commit-and-stalls](undo-overtakes-commit-and-stalls.md): An undo came before the commit of its change.
- [undos-of-callback-in-wrong-order](undos-of-callback-in-wrong-order.md): A callback's undo ran out of order.
- [unsafe-defaults-on-an-auditors-machine](unsafe-defaults-on-an-auditors-machine.md): Three defaults were unsafe on an auditor's machine.
- [unused-hold-passes-the-line](unused-hold-passes-the-line.md): A change with a deadline was paid from a hold that its transaction no longer used.
- [upgrade-gives-stored-events-to-another-owner](upgrade-gives-stored-events-to-another-owner.md): The upgrade gave some stored events to another owner.
- [upgrade-revives-a-given-up-cluster](upgrade-revives-a-given-up-cluster.md): An upgrade revived a cluster that had been given up.
- [upgrade-without-old-archive-revives-a-given-up-cluster](upgrade-without-old-archive-revives-a-given-up-cluster.md): An upgrade without `--old-archive` revives a given-up cluster.
- [upgraded-export-stops-no-old-cluster-without-a-store](upgraded-export-stops-no-old-cluster-without-a-store.md): With no store, the restore of an upgraded export does not stop the old nodes.
- [upgraded-export-stops-no-old-cluster](upgraded-export-stops-no-old-cluster.md): The restore of an upgraded export did not end its cluster.
- [users-text-in-a-header-becomes-the-secret](users-text-in-a-header-becomes-the-secret.md): A client's text in a header became the API key.
- [wait-for-condition-changes-first-values](wait-for-condition-changes-first-values.md): A workflow drew other values after waiting for a condition.
- [waiter-refused-for-a-failed-debit](waiter-refused-for-a-failed-debit.md): A waiter was refused for a debit that never committed.
- [waiters-look-in-rounds](waiters-look-in-rounds.md): After two quick writes, younger waiters saw a condition hold before older ones.
- [what-if-calls-a-sound-history-wrong](what-if-calls-a-sound-history-wrong.md): What-if called a sound history wrong.
- [what-if-counts-twice](what-if-counts-twice.md): What-if counted moved requests twice, or panicked.
- [what-if-differs-as-a-transaction-becomes-long](what-if-differs-as-a-transaction-becomes-long.md): What-if found a difference where a transaction became long.
- [what-if-lists-a-difference-twice](what-if-lists-a-difference-twice.md): What-if listed a difference twice.
- [what-if-misses-a-roll-back](what-if-misses-a-roll-back.md): What-if passed a module that keeps what the deployed one took back.
- [what-if-misses-the-hot-actor](what-if-misses-the-hot-actor.md): What-if did not try a busy actor's code.
- [what-if-says-same-for-a-fixed-callee](what-if-says-same-for-a-fixed-callee.md): What-if said "the same" for a callee that no longer runs out of fuel.
- [what-if-skips-a-long-transaction](what-if-skips-a-long-transaction.md): What-if could not try a long transaction at a busy actor.
- [wide-feed-loses-recipients](wide-feed-loses-recipients.md): Three clients dropped an event's recipients.
- [wide-undo-takes-minutes](wide-undo-takes-minutes.md): A failed workflow's undos took minutes.
- [withdrawn-key-works-at-a-cut-off-node](withdrawn-key-works-at-a-cut-off-node.md): A withdrawn key worked for good at a node that could not reach the issuer.
