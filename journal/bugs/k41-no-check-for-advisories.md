# No dependency had been checked for advisories (K41)

**Fixed in part.** An independent check of the documents listed it.

`cargo xtask dependencies` fetches RustSec's database, which could not be reached, and no package of it was found. So cargo-deny 0.19.0 was run once on a stored copy of that repository, at its commit `4aa6f0f0` of 1 January 2027.
It reported no vulnerability beyond the one that `deny.toml` explains, and three more crates that are unmaintained: chrono, humantime and pin-utils. Those are now listed there too.

`npm audit` could not reach its endpoint. The npm and Python packages, and the benchmark of Restate, have not been checked.
