# Go and Java rounded integers

**Found by** an independent check of the clients.

**How it showed.** 2^53+1 was rounded into a double, and 200 became the byte -56.

**Cause.** `encoding/json` and Jackson allow that.

**Fix.** Go checks the value against the type first, which also refuses `null` for a number and a list that does not fit an array. Java reads through a parser that fails.

**Test.** `clients/go/exact_test.go`, `clients/java/tests/Decoding.java`.

**Cost.** Go parses a value twice.
