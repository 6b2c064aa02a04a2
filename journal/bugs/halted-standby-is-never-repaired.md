# A halted standby was never repaired

**Fixed.** An independent check of sites found it. It stayed halted under `--repair-halted true`, so a switch was refused.

- **The cause.** `Steward::repairs` looked only at the voters.
- **The fix.** Standbys are [a second group](../sites.md#standbys-as-a-second-group).
- **The tests.** `a_halted_standby_is_repaired`.
