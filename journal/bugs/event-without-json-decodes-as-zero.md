# Go and Java decoded an event that JSON cannot hold

**Found by** an independent check of the clients.

**How it showed.** Go left the previous event's amount, and Java gave null.

**Cause.** They decoded the `null` that stands in for it.

**Fix.** Results and events pass through one function, which fails on it.

**Test.** `clients/go/exact_test.go`, `clients/java/tests/Decoding.java`.
