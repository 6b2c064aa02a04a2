# A recovery revoked trades of scarce assets, though every lost request was given back

**Fixed,** within a bound. An independent check found it. Thirty clients traded among six split firms with little cash. With all their answers in `--add`, five recoveries revoked 8 to 34 requests each.

- **The cause.** A refusal in a lost batch must be guessed, so a request that comes out wrong is tried with each of its debits refused. All wrong requests spent a try in every pass. So one used up its right guess while an earlier wrong one had taken its funds.
- **The fix.** With `--add`, a request spends no try while an earlier wrong one has used one of its actors. In five runs of 300 trades, 14 changed answers became none, and 9 to 18 passes became 29 to 46.
- **What is left.** That patience ends after 256 passes, or about a million steps in all, since the cluster is sealed meanwhile. What is revoked then is listed.
- **The test.** `kernel/recovery::no_answer_changes_at_scarce_split_assets_if_every_lost_request_is_given_back`.
