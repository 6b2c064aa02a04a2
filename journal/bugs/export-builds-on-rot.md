# Exporting again to a place whose earlier export has a damaged file exits with 0, and the backup cannot be restored

**Open.** An independent check of backups and upgrades found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/backups/export-builds-on-rot.py) is expected to fail.

Exporting again to a place whose earlier export has a damaged file exits with 0, and the backup cannot be restored.

A file of the first export is cut to 0 bytes. The cluster still has that history, and would write the file again if it were absent.
Each later export there says `"ok": true`. Only a replay or the restore finds out.

Promises: N167 (an export that lacks something names it, and exits with 1), D91.
Cause: `Part::reuse` in crates/audit/src/export.rs goes by the file's name alone, and checks neither its size nor its hash.
Control: the same file is deleted instead. The second export puts it back, and the restore has every firm.
