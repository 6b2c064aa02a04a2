# A failed workflow's undos took minutes

- **Found by** an independent check of the core.
- **It showed** when twelve transfers to 1,500 firms each took 0.3 s, and their joint undo 228 s.
- **Cause.** Calls go side by side only up to 4 MiB, which is about 15,700 parties. A wider transfer asked its parties in turn.
- **Fix.** A transfer asks its parties in groups of that size. The undo stays one sum, so it is still refused only if somebody else has spent it.
- **Test.** `wide_transfers`.
