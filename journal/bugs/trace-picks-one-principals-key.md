# A trace by key picked one principal's request across an upgrade

- **Found by** an independent check of the clients.
- **It showed** when several principals had used one key, before and after an upgrade. The trace showed one of them, with no word of the others.
- **Cause.** Each side of the upgrade counted only its own principals.
- **Fix.** Both sides count. If the earlier history cannot be read, a later request is still found.
- **Test.** `earlier_key::bytes_that_only_look_like_a_principal_do_not_make_a_key_ambiguous` in `cli/src/audit`.
