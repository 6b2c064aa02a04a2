# Fixes that are written, and not merged

None of these is in the product, and none has passed the whole CI. Apply one with `git apply --3way`, test it, and delete it here.
Their journal files say "Fixed" before that is shown.

| Patch | Covers | State |
|---|---|---|
| `money.diff` | Actors' identity, exact undos, isolation | No result of a test is recorded |
| `loss.diff` | Repeats after a loss, closes, the kernel's bounds on memory | No result of a test is recorded |
| `operator.diff` | Left-over folders, restores, upgrades, log files, snapshots' checks | Eight reproductions no longer show. Its check of a snapshot's time has refused good snapshots |
| `server.diff` | Keys, outside calls, clients, guards on routes | Nearby tests pass. No reproduction was run. Its look-up of old text keys may be costly |
| `values.diff` | The five bugs of the JavaScript engine | The TypeScript tests pass. No reproduction was run |
