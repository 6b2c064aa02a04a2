# A lost transfer was not in the report

- **Found by** an independent check of the design.
- **It showed** when the kernel that had asked for it lost its last batches.
- **Cause.** `lost` knew only of handlers that had run elsewhere, and a transfer runs none.
- **Fix.** The handler log has each leg, and `lost` lists it as a call of `#escrow`.
- **Test.** `redo_effects::a_lost_transfer_is_named_by_its_legs` in `kernel/tests/kernel`.
- **Cost.** None.
