# A paused firm went on spending

Reproduction: `paused-firm-trades-on`

Found by the review of `72f2b53`.

## How it showed

An operator merged a busy firm and paused it, as the documents said. It had split again in between, and spent 400,000 in the next five seconds.

## Cause

Each branch is a vat of its own, and a pause stopped one vat.

## Fix

The home's kernel pauses the home, reads from its status which branches it has or is about to have, and tells their kernels in a frame of its stream
(`kernel/src/admin/pauses.rs`). That goes for every actor of a pooled vat. A resume travels the same way, so the branches end as the last command left the home, even
after an outage. The frames are sent again after lost batches.

The server confirms a pause only once each of those kernels has received all that the home's had sent. If one cannot be reached, the outcome is `unknown` and names
it. No more can be said, since a kernel that is cut off still spends the rights that it has. A whole actor needs no other kernel.

A command from the server to every kernel would have been less code, but a pause and a resume that crossed could leave some branches in each state.

## Test

`kernel/pauses::*`, and `levers::the_pause_of_a_split_firm_is_confirmed_only_once_every_branch_has_stopped` with real processes. Without the frames, all of them fail
but the one about a whole firm.

## Cost

A pause takes a few more reads, and a message to each branch's kernel. That of a split actor is not confirmed while one of those is down. To pause or resume a pooled vat of a
type that splits, or a vat that is named only by its id, the kernel looks at each of its actors once.

Streams have the new frames `Pause` and `Resume`, and a stored pause has the field `branches`. So packets, checkpoints and hashes changed.

## Independent check

The reproduction no longer shows the bug, and without the frames the kernel's tests fail as is said above. The test with real processes was not run without them.

**The fix had brought a new bug.** If a vouch lost the resume at a branch, or the pause at the home, the branch stayed paused and the firm's recovery waited for it. After a loss, every home that
is not paused now says so, in the new frame `NotPaused`, which ends only a pause that was inherited (the new field `is_inherited`). `no_branch_stays_paused_after_a_loss_unless_its_home_is` failed before that.
A branch that has lost its pause spends nothing before it hears again, which has a test too.
