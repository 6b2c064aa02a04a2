# Nodes that never held a kernel could sign for its history

Reproduction: `forged-with-outsiders-keys`

Found by the review of `72f2b53`.

## How it showed

`crank replay --keys` passed an invented history that was signed with the keys of two spare nodes, which had been removed.

## Cause

The file of keys said whose keys were true, but only the history said who held the kernel, and a forger writes that.

## Fix

`crank history keys` also records each kernel's group. The end must be signed by a majority of such a group, or of one that it handed the kernel to, by signing a checkpoint that names the
later members (`audit/src/keyring.rs`). When the command sees a later map it dates the groups that it had, and those then count only for exports from before that date.

A majority of a former group can still forge what follows its time, to an auditor who has not asked the cluster since. That auditor has nothing by which to tell the two continuations apart.

## Test

`nodes_that_never_held_a_kernel_cannot_sign_for_it`, `a_group_hands_a_kernel_on_by_signing_a_checkpoint_that_names_the_next` and
`former_members_sign_only_for_an_export_from_before_the_auditor_saw_them_gone`, in `audit/tests/tampering.rs`. All failed with the check taken out. The other tests there now give their keyring both groups of their history.

## Cost

The file of keys has a new member, `groups`, and an older file must be brought up to date. If most of a group is replaced between two checkpoints, a true export fails until `crank history keys` has
run again, and says so. A true export fails too if most of its group had left before that command first ran.

## Independent check

By reading only. No way was found for nodes that never held a kernel to enter its succession. A former majority can sign any history and date it before the auditor saw them gone, as
`former_members_sign_only_for_an_export_from_before_the_auditor_saw_them_gone` shows, so the auditor must heed the date that the replay prints. An honest old export has the same files.

The false alarm after a move was not removed. A move ends with a checkpoint, so only a move in which too few of the old group sign that checkpoint raises it. To pass such an export would be to pass the forgery.
