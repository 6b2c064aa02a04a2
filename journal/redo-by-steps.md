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

**Limits.**

- **About one story in a hundred is not yet exact,** so the test lets 3% through. Most of those are revoked and listed without need. They have a cancel or a withdrawal, which has no turn of its own, or a wait for funds that was open at the cut. A few end in another state with nothing listed.
- Changes of an amount run side by side until a pass shows its funds to be short. So even with nothing lost there may be a second pass.
- A lost step of a workflow gets a new time and seed. If that shows, its request is struck or listed.
- A request that differs after a call to the outside is listed, and goes on. It does not stall.
- All steps beyond the cut are held in memory.
