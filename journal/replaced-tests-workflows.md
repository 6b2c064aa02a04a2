# Tests that the exact rules for workflows replaced

| Test | Old demand | New demand |
|---|---|---|
| `withheld_undos`, now `all_undos_or_none` | A stalled request sends the undos that balance, or that no call by hand resembles | It sends none, and one retry takes all back. Four tests of the guesses are gone |
| `partial_undos` | Expected to fail: an undo that forgets a change stalls | The failure says `compensated` |
| `new_fields` | A `merge` does not excuse a swap; to write a row back unchanged is refused | A swap is two overwrites; an unchanged row is no write, and keeps its field |
| `old_writes` | An assignment of the value that was shown is merged or refused | It is no write |

The tests of following copies (`returned_rows`, and seven in `old_writes`) went with that mechanism.
