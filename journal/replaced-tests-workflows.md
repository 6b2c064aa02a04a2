# Tests that the exact rules for workflows replaced

| Test | Old demand | New demand |
|---|---|---|
| `withheld_undos`, now `all_undos_or_none` | A stalled request sends the undos that balance, or that no call by hand resembles | It sends none, and one retry takes all back. Four tests of the guesses are gone |
| `partial_undos` | Expected to fail: an undo that forgets a change stalls | The failure says `compensated` |
| `new_fields` | A `merge` does not excuse a swap; to write a row back unchanged is refused | A swap is two overwrites; an unchanged row is no write, and keeps its field |
| `old_writes` | An assignment of the value that was shown is merged or refused | It is no write |

The tests of following copies (`returned_rows`, and seven in `old_writes`) went with that mechanism.

These now expect that a stalled request has sent no undo, where they expected it to have sent all: one test each in `bad_input/steps`, `cancels` and `undo`, and two in `regrets`.
`rewrites` takes a reordered record for no change, and `kept_fields` judges rows by the exact rule, in a test of their own. Tests that closed incidents with holds now fail them, and no longer discard them.
In `cuts`, a call to a paused actor that has timed out no longer arrives after the resume. The test now demands that its trade stays open, as a dead letter. The cluster test `outbound` expects no undo beside a request that has none.
In `levers` and `outages`, the requests that a paused vat turns away must now be refused as `paused`, and the bound on those admitted is the same.
One more test each in `undo` and `undo_cases` expects no undo from a stalled request. The failure no longer says that undos were dropped, so `undo` does not look for those words.
The two tests in `outbound` of an undo that overtakes its request had put that undo on an earlier step, which is now never sent beside a request with none. They attach it to the request, and keep their timeout and their demands.

`half_of_a_payment..` now demands at least one unsent undo, and not exactly one.

## When transfers became transactions

| Test | It demanded | It demands |
|---|---|---|
| `lines::funds_count_by_when_they_came..`, now `a_paused_callers_transfer_is_made_only_if_it_is_resumed_in_time` | Funds that came in time are paid when the caller is resumed, long after the deadline | They are paid only if it is resumed in time, and the refusal is `Late`. Late funds give `Short`, as before |
| `Market::assert_all_is_free` | A transfer of everything succeeds with a deadline of 0 ms | The same with a minute, which does not pass before the answer is read |
| `cuts::a_transfer_is_an_open_trade_while_it_is_half_made..`, now `..is_whole_at_every_cut..` | The cash adds up unless a trade is open, and at some cut it does not | It adds up at every cut, and at some cut a trade is open |
| `kept_replies::one_cancel_does_not_wait_for_another`, now `a_cancel_whose_undo_lies_behind..` | The second request ends while the first cancel is undecided, by an undo that passes a reply | That undo does not pass, and both end once the first is decided. **It no longer demands the early end,** which the order of messages rules out |
| `memory::the_waiting_transfers_of_one_request..` | 12,000 transfers from 15 kernels fill the request's room at their parties' kernel | As many fill it at their callers' kernel. A party has no task now, and its places are smaller than what the callers are charged |
| `cancels::such_a_handler..` | 100 undos are listed | A retry also brings the balance back to 0 |
| `undo::an_incident_lists_even_those` | Expected to fail | The incident says that its list is not all |

`escrow/model/transfers.rs` went with the two-phase commit that it explored. It also checked the order of lines between two actors in every interleaving, which only `transfers.rs` and `lines.rs` check now, in a few.

## The check of the promises was relaxed for `Late`

`refusals` in `checks/promises/judge/purses.py` demanded that what is plentiful is never refused. When transfers became transactions, it was changed to excuse any refusal of a transfer that had ended after its deadline, whatever the reason.
That was weaker than the rule. [The second reading](second-reading-of-the-tests.md) narrowed it to refusals that say `Late`.

## The oracle's sagas

| It demanded | It demands |
|---|---|
| Beside reads, sagas were drawn 12 requests apart, after two seeds had shown no serial order | They are not spaced. Those two seeds pass with today's kernels, so nine others with no order were studied. In each the search had given up, and it now finds one |
| A refusal had to be explained by a transaction that has ended | A timer that was cancelled may explain it too, from when it was set until then. It can have fired, and held funds (`cancelled-timer.story`) |

A search that gives up still fails its seed. It is now told when each step of a saga was made, and tries few changes out of their turn before many (`sagas-beside-reads.story`).

`memory::the_waiting_transfers_of_one_request..` had taken a minute with remote callers. `check_refusal` was not the cause: the payer did not exist, and the transfers were served one to a batch. With a payer that exists, 12,000 take about ten seconds.
