# Four small faults with a store's generations and closes

**Fixed.** An independent check of the fixes to restores found them.

| It showed as | The cause | The fix |
|---|---|---|
| A recovery listed a dropped close again | The store still described it, and it was later than any in the map | A close that a map has struck out stays out |
| A damaged `archive.json` of an earlier generation stopped a restore | Each generation was compared with the one before | That is needed only until the later has been up to date for every kernel |
| `crank history export --from` lacked closes | It read the first generation's | It reads those of the generation that it exports |
| With `--archive` taken from all nodes, a revocation exited with 1 | The map still named a store | It passes if none of kernel 0's nodes has one. Those save all revocations once they have |

The tests are in `cli/tests/cluster/stored_generations.rs`, and `a_revocation_must_reach_the_store_unless_no_node_has_one_and_gets_there_once_one_has`.
