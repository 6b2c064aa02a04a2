# Whoever reuses an id reads its predecessor's feed

**Open.** The guide warns of it.

**Cause.** A feed belongs to a name, and `authorize_feed` is asked of whoever has that name now. Nothing records where one actor's events end and its successor's begin, since [a destroyed actor leaves no record](../successors.md).

**No fix was tried.** A record of a destroyed actor that lasts as long as its events would end both this and [reconnect-loses-last-event](reconnect-loses-last-event.md).

**Test.** None.
