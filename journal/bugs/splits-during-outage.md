# A firm split into a kernel that was down

Reproduction: `splits-during-outage`

Found by the review of `72f2b53`.

## How it showed

A firm became busy while an unrelated kernel had no majority. It split, and could then not be read or make a large trade. Such trades were admitted without limit, and each woke every second.

## Cause

The home gave rights to every kernel without knowing whether it was up. And a change that waits for a recall is a sleeping task, which no backlog counted.

## Fix

- A hot actor first sends a probe to every kernel, and splits when all have answered (`escrow/lifecycle.rs` and `lifecycle.ts`). Only one probe is open at a time, so an outage costs one message.
- Answers that took over five seconds count for nothing, since a kernel that answered early may have gone down since. The next hot change begins another probe.
- A probe is given up when batches are lost, since its answers may be among them.
- An actor can still be split when a kernel goes down. The kernel now counts the changes that wait in each vat. At the vat's backlog limit it is busy on every kernel, until half of
  them are decided (`kernel/src/queue/mail/admission.rs`).

To fail such changes instead was considered. It would have let small trades go on, but a handler that had done something else first would have stalled.

A `split` by hand sends no probe. It returns with the actor split, and apps rely on that.

## Test

`kernel/busy_shops`, in both languages: `an_actor_does_not_split_by_itself_while_a_kernel_is_down_and_does_once_it_is_back`, `an_actor_does_not_split_on_the_word_of_a_kernel_that_has_since_gone_down` and
`changes_that_wait_for_a_kernel_that_is_down_count_as_their_actors_backlog` were seen to fail without the fix, in Rust. `an_actor_splits_though_the_answers_to_its_probe_were_in_lost_batches` guards the probe itself.
The model check and the comparison of the two languages cover the new messages.

## Cost

A split comes one round trip later, and a hot actor stays on one core while any kernel is down. While 10,000 changes wait for a recall, small changes of the same actor get 429 too.

The escrow has the new messages `probe` and `ready`, and its status has `probed_ms`. A stored task marks a sleep in which a change waits. A kernel's table of busy vats can name the kernel itself.

## Independent check

The two tests of the probe were seen to fail in TypeScript too, with the probe taken out. By reading, a probe that meets a `destroy`, a split by hand or a loss is dropped cleanly, and a stuck vat is saved with the busy ones.
A split by hand during an outage is the caller's own order, and what then waits is bounded as for any split actor.

A second check confirmed, by reading, that a split by hand goes into a kernel that is down. No answer is wrong and nothing is lost: reads are refused and large changes wait until that kernel is back,
as they would if it had gone down a moment later. It was left so, since `split` promises to return with the actor split.
