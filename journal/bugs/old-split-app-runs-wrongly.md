# A split app that was built earlier was deployed, and ran a destroyed actor's timer

Reproduction: `kernel/shops::a_timer_at_a_branch_outlives_a_merge_but_not_its_actor_even_if_its_kernel_is_cut_off`, with the shop as it was built before [timer-of-a-closed-branch](timer-of-a-closed-branch.md) was fixed

Found by an independent check of [timer-of-a-closed-branch](timer-of-a-closed-branch.md).

## How it showed

The old module was deployed. A timer of a destroyed shop then gave its successor 2 seats.

## Cause

The kernel had begun to read a branch's split from a row that the old library does not write, but the guest ABI had kept its number.

## Fix

The guest ABI is version 3, so such a module is refused and told to be built again. The asks `ReadBranches`, `BranchResult` and `UnheardLoss`, which only the old library used,
are gone, and with them the views that a guest ran at a branch.

## Test

`bad_input::a_module_that_cannot_be_deployed` demands the refusal of version 2 by name. The old module is not kept, so the reproduction was run once, by hand.

## Cost

Every app must be built again. The asks after `Kernels` have other numbers.

## Independent check

It was only read. A deploy, a restore from a checkpoint and a trial of a candidate all load a module through `Program::load`, which checks the number, and both libraries take it from the same constant. No fault was found.
