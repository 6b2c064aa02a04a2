# An intermediate authority expires with no warning

**Open.** An independent check of the manual found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/user/authority-expires-unannounced.py) is expected to fail.

A cluster uses the operator's own intermediate authority, as the manual allows. When that runs out, the Python client and curl fail on
every node at once. Until then and afterwards, the metric says that 30 days are left, `crank status` is green, and no node logs a word.
`crank` itself goes on trusting the expired authority, so the operator sees a healthy cluster.

Promise: N205, N210, N151 (`CrankCertificateNotRenewed`). Takes: `crank authority new --cert --key`, and the passing of time.
Cause: `Identity::validity` in crates/trust/src/identity.rs reads only `chain[0]`, and `Authority::sign` in authority.rs issues
certificates that outlast their issuer. `from_blocks` does not look at the issuer's dates, so it also adopts one that has expired.
