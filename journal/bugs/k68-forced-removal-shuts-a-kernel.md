# A forced removal shuts a kernel whose third member falls silent just then

**Open.** This is K68, which an independent check of [demotions](dead-plus-restart.md) found by reading. No check before the removal can prevent it.

The third member may fall silent after any check. It is then demoted, and the removal takes one of the last two voters. When the third returns it cannot count, for [the reason](dead-plus-restart.md#a-member-that-has-just-come-back) that holds after any voter's death.
To have every kernel agree first is what `crank nodes remove` does without `--force`. With it, a node must be shut out at once, as after a break-in.

`crank vouch` reopens the kernel, and loses nothing: `a_voter_that_is_removed_during_a_demotion_takes_a_vouch_that_loses_nothing`.

`a_kernel_goes_on_by_itself_though_a_voter_is_removed_during_a_demotion` is expected to fail.
