# The redo gives every step its turn

**Problem.** The redo gave back only requests. All else ran by itself: messages, timers, and work that was under way at the cut. So it had to guess, with rehearsals, moves to the end and steps back of the cut, and a recovery that had lost nothing could revoke. It also judged a request by its answer alone.

**Design** ([the internals](../docs/internals/recovery.md#the-redo)).

- The unit is a step, which is one delivery or one whole transaction. Its name follows from its lineage, so it is the same in every run, and does not depend on a short hash of a key.
- The gate is in the kernel, and turns are logged inputs. So the result is still ordinary history. Outside a redo the gate costs one branch for each delivery.
- What a kernel chose is recalled, and not chosen again.
- A request is judged by a digest of all its dealings. Values that it only stores are listed, not revoked: after a loss, every later balance of an actor differs, and rightly so.
- Guesses are left only for lost batches, of which there is nothing but traces.

Gone are the rehearsals, `Command::Withdraw`, the table of first values, the second pass through the door, and the stepping back of the cut.

**Check.** `oracle/tests/recovery.rs` runs the oracle's programs and forces the cut back with every log intact, once and twice. State, answers, events and dead letters must be the same, and the report empty. With batches lost, each answer must stand or be listed.

**What was not exact at first.** 15 of the first 1,500 stories differed, six of them with nothing in the report. Each was shrunk (`oracle --recover nothing --trace`), and there were four causes.

| Stories | Cause | Now |
|---|---|---|
| 5 | A cancel was ordered again where it first took effect, and its protocol ran anew. But where it ends depends on what each ask finds on its way, and a reply that it had met came first | Each effect of a cancel is a step. The protocol runs only for a request with lost steps, or for a cancel that had not ended |
| 5 | A call that was withdrawn in its lane was logged again when the lane passed over it. So it failed later, and as a cancel | That delivery is no step. A withdrawal is heeded only on a kernel that has lost batches |
| 1 | A last try at a deadline was refused funds that had come "too late" by the redo's clock | Refusals are recalled, so that check is left out |
| 1 | A request that had moved got the time that its own kernel's part knew. Its root had since taken a later one | It gets the root's |

The other three were not traced, and pass now. A fifth cause showed in a second recovery: a part that was open at the cut found its deadline passed by the redo's clock. Only a root that sleeps is late in a redo. And a sixth once more actors split: a refusal was recalled only on the kernel that had made it, though its handler now ran at a branch. Every kernel recalls all refusals. A first idea was to make every message of a cancel a step. That would not do, since an ask also looks into lanes, and a redo's lanes are empty.

**Measured on fresh seeds** (200,000 to 202,000), with `oracle --recover LOSS --from 200000 --seeds 2000`. The stories have deploys, pauses and cancels, but no repairs.

| Loss | Checked | Fail |
|---|---|---|
| Nothing, with the cut forced back | The same answers, state and events, an empty report, and at most two passes | 1 of 2,000 (seed 201814). The report is not empty, so it was not silent. It is not traced |
| One kernel's last batches | Each answer stands or is listed, and each surviving request with an effect in a lost batch is named | 0 of 2,000 |

So the aim of one pass and no change is missed. The second row does not check the books, or that each revocation was needed. The kernel's tests of trades check those on a few seeds.
Before the last three fixes, two recoveries in a row failed in 3 of the seeds from 100,000 to 102,000, each with a report that was not empty.

**Limits.**

- [About one fresh story in two thousand](bugs/redo-revokes-one-in-a-thousand.md) still has a request revoked without need. It is listed.
- Changes of an amount run side by side until a pass shows its funds to be short. So even with nothing lost there may be a second pass.
- A lost step of a workflow gets a new time and seed. If that shows, its request is struck or listed.
- A request that differs after a call to the outside is listed, and goes on. It does not stall.
- All steps beyond the cut are held in memory.
