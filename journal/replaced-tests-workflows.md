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
