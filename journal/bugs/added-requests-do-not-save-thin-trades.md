# A recovery can revoke trades of scarce assets, though every lost request was given back

**Fixed** as far as it is known, within a limit on passes. An independent check found it. Thirty clients traded among six split firms with little cash. With all their answers in `--add`, five recoveries revoked 8 to 34 requests each.

- **One cause** ended when [refusals came into the serial order](../refusals-are-reads.md). After that, answers still changed in 14 of 120 runs of 300 trades.
- **Another.** A refusal in a lost batch must be guessed, so a request that comes out wrong is tried with each of its debits refused. All wrong requests spent a try in every pass. So one used up its right guess while an earlier wrong one had taken its funds.
- **Its fix.** With `--add`, a request spends no try while an earlier wrong one has used one of its actors. That leaves 3 of those 120 runs. Where it matters, it takes about three times the passes.
- **A third,** in seeds 59, 62 and 119. An added request's place is an estimate, and may lie before a credit that it first had. If it catches the refusal and answers otherwise, it does not fail its trial, so it was never tried later.
- **Its fix.** An added request that is refused funds and comes out wrong gets a try after the others of its window. No answer changes in those 120 runs now.
- **The limit.** Patience ends after 256 passes, or about a million steps in all, since the cluster is sealed meanwhile. What is revoked then is listed.
- **The tests.** `kernel/recovery::no_answer_changes_at_scarce_split_assets_if_every_lost_request_is_given_back`, and `nor_does_one_if_a_lost_request_is_first_placed_before_its_funds`.
- **Still open.** With the `deals` app of 638b9902, which has one more kind of step, seed 119 of the second test changes two answers. Both are listed. The cause is not known, and no test of today shows it.
