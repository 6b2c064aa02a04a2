# No dependency has been checked for advisories (K41)

**Open.** An independent check of the documents listed it. `cargo xtask dependencies` needs a database of advisories, which could not be reached. No test can stand in for that.
