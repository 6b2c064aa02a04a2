# The Rust client stayed with a dead site

**Found by** an independent check of the clients.

**How it showed.** A sink or `crank feed --follow` never left the site of its first URL.

**Cause.** Only `/v1/batch` ever told a link of a failure.

**Fix.** Every other request and stream blames its node for a failure that passes. For a minute, other nodes and other sites are then preferred. A list of tasks or logs that lacks kernels is asked for once more, elsewhere.

**Test.** `client/tests/client/sites.rs`.
