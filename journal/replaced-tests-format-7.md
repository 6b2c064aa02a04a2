# Tests that format 7 replaced

| Test | Change | Why |
|---|---|---|
| `kernel`: `format_5`, `format_5_by_hand`, `withheld_calls` | Deleted with the import of format 5 | The program of format 6 does that conversion. `format_upgrade::older` takes a task through both upgrades |
| `kernel`: runs under rules 1 and 2, and switches between them | Deleted with those rules | |
| `format_upgrade::second_rules` | Deleted | No build of format 7 starts on a folder of format 6 |
| The rest of `format_upgrade` | The old program is that of format 6, and nothing gives `--app` | The forged seam now has another hash, since it has no module. Quoted keys and unsent undos were faults of format 5 |
| `levers::the_hottest_firm_is_found_paused_and_resumed_and_no_trade_suffers` | It waits until a firm is the hottest, and takes a branch for its firm | Heat is sampled, so the first look could show another vat |
| Chaos's check of answers | A repeat's 202 without a hash is excused in a batch as it is alone, on the same conditions | It looked only at the status of the whole response |
| `mail::windows_and_packets_are_bounded_in_bytes`, `proofs::a_message_altered_on_its_way..` | Each counts one frame fewer | The frame `Taken` went with the kernel's recovery |
| `isolation::another_app_cannot_call_an_internal_method..` | It calls `make`, and not `decide` | Tidewater's firm has retired that method |
| `budget` | The workflow's instructions are recorded anew, a fifth higher | [Transactions](transactions.md#waiting-is-delivering-again) has the figures |
| `checks/promises`, `leave_a_disk_out` | The node that a recovery has named as dead is no longer asked at the end whether it runs | The scene itself requires that it stops |
| `formats::what_was_recorded_in_this_format_is_read_exactly` | It switches no rules | Format 7 has only one version of them |
| `format_upgrade` | It no longer checks the key window, or a refused rollback | This upgrade changes no setting, and bars no module |
| The story `wrong_clock` | It waits a second before it counts the notices, and still needs all 1,000 | They are one-way messages, and the last 33 now come after the flood's answer |
| `lines::a_long_line_is_not_read_for_each_try_once_its_funds_have_been_taken` | It allows 9 batches, where it allowed under half of those of rules 2 | That is the count today, so it has no slack |
| `old_successors`, and its case in `successors` | Deleted, with no successor | They made undos under rules 2. `turnover.rs` still serves such undos in upgraded data, and now has no test of its own |
| `lost_majority::after_a_power_cut_beside_a_demoted_node..`, and five stories | They expect the advice `crank nodes lost` | That command is new, and needs no address |
| The simulator's judge of combined reads | It allows for kernels that were not read, and compares each read with all others | A whole actor's read may ask only the roots of its open transactions |
| The simulator's books after a recovery | A request's argument is found by its id, and not by its key | Seed 16 uses an expired key again with another quantity, and the first was counted twice |

## The second reading

Two models that wrote none of the changes read this list and the others of format 7, but for the last two rows. They found these checks weaker than before: the simulator, the rejoin model and `demotions` after a recovery, `lost_disks`, `leave_a_disk_out`, the simulator's and the oracle's refusals, chaos's kernels of a read, `closes`, `builds`, `halts`, the two copies of a disk, `old_successors`, `cancels` and `audit`.
[A later reading](second-reading-of-the-tests.md) says which are restored.
