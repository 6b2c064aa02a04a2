# A caching proxy served old reads

**Fixed.** It was shown by an independent check of the clients. A read missed a confirmed call.

- **The cause.** Answers had no `Cache-Control`.
- **The fix.** The router adds `no-store` to all.
- **The test.** `no_route_may_be_cached_or_tells_a_client_of_an_actor_outside_its_scopes`.
- **The cost.** One header.
