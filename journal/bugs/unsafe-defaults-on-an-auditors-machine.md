# Three defaults were unsafe on an auditor's machine

A reading of the manual for its warnings found them.

- `crank sql` downloaded and ran DuckDB unasked. It now uses the one on the path, or one that it has installed earlier, and otherwise says how to get it. `sql_installs_nothing` shows it.
- `crank console EXPORT` showed the whole history to any local user. On Linux it now answers only its own user and root, by the owner of the caller's socket. A token would have broken every script that uses its URL. `only_the_listeners_own_user_and_root_pass` shows the rule.
- Audits across an upgrade, closes and recoveries copied history into temporary folders that others could read. All now use `scratch::folder`, which `only_its_owner_can_enter_it` checks.
