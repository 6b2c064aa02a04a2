# A redo revokes a request without need in one story of a thousand

**Open** for one of its two causes. The oracle found it in 2 of the seeds from 10,000 to 12,000, with nothing lost. Both requests were listed in the report. `oracle --recover nothing --seed N --trace` shows each.

- **Seed 10179 is fixed.** A callee on another kernel is refused a debit and fails, its caller goes on, and the same kernel is called again. A part forgets its tape once all of it is dropped, so its last crank's draft lacked that refusal, and the redo did not recall it. The draft now keeps it, and the redo recalls it unless the root has begun another pass since. The test is `a_refusal_is_recalled_though_its_part_has_dropped_that_call_and_served_another`.
- **Seed 11056 is open.** A saga holds amounts side by side at a branch, and the home refuses one. By reading: a failed request had made the asset scarce, and is not run again. So the hold is refused after another number of waits. Each wait is a step, and only the last step's effects are dropped with the failure, so the dealings differ.
- **Two more are open,** from 600 stories with relays. In one, a workflow's debit waited while its home gathered rights, and the redo refused it at once, which is the kind of seed 11056. In the other, a transaction that was open at the cut took its place in a line, and a later debit that had first passed it waited there. The request that had read that one's write was revoked. Both were listed.
- **The test.** `every_story_is_redone_exactly` is expected to fail.
