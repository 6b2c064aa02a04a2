# Go's and Java's feeds ended though their token was renewed

**Found by** an independent check of the clients.

**How it showed.** A feed ended with `token_expired` when the token of its stream ran out, though the program had a new one.

**Cause.** Every 401 was final.

**Fix.** A stream that ends with 401 is opened again if the token has changed since, as in Rust.

**Test.** `clients/go/feed_test.go`. Java has none in the repository.
