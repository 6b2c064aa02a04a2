# Answers can change after `--give-up-results-of`

**Ended by [a new design](../identity.md).** A node keeps a copy of its program, and the flag is gone. The rest of this file is of the time before.

This is K8, which a review found. No fix is possible.

The log holds inputs, and results follow from those by a build. If the nodes crash, that build is lost, and the next one computes other results, then nothing is left that could compute the state since the last checkpoint.
The kernel can only wait for ever or go on with other results. It waits, and goes on only if an operator names the lost build.

- A rebuild of the same commit may count as another build, but computes the same. Giving up then changes no answer.
- No two releases of one format differ in their results, since each such change needs [a new version of the rules](../third-rules.md).
- A process that gives up results heeds no peer's released hash while it catches up. It cannot, since a peer that has only heard of a hash [does not know whose it is](given-up-results-come-back.md).

`the_results_of_a_build_that_is_lost_outlast_it` is expected to fail.
