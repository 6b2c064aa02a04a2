# A stream got the events of a split successor whose guard refused it

**Fixed.** An independent check of [consent-passes-to-successor](consent-passes-to-successor.md) found it. That fix had caused it.

- **The cause.** A consent ended at a batch of the actor's home kernel, and that was compared with the batches of the stream's kernel, which may be far behind.
- **The fix.** The end is read from the stream's kernel.
- **The test.** It has none of its own yet. The check's script showed it on real nodes.
- **The cost.** One more read when an actor whose home is another kernel is found absent.
