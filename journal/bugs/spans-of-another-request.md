# A trace in OpenTelemetry can hold another request's deliveries

**Open.** It was found by reading. `crank trace` does not depend on this.

- **The cause.** Nodes follow a sampled call by the tag that its messages carry anyway. Among the calls of one method of one actor, that has only 32 bits of the key's digest.
- **To try.** The kernel that admits a request has its whole key, and could have all nodes drop a tag that a second request uses. That word would race with the second request's messages, so only a longer tag is exact, and every message of a trade would pay for it.
- **The test.** `nodes_can_tell_apart_the_calls_of_one_busy_method` is expected to fail.
