# After a forced recovery, events go to the wrong owner of a name

Found by an independent check of the kernel. **Open,** with no test yet.

**How it showed.** A guarded inbox is sent an event and destroyed, and its successor is sent another. One of the two kernels loses its batches, and all is redone. If it was the emitter's, the successor reads the first event. If it was the inbox's, the successor no longer has the second, and gets no retraction. The report lists nothing.

**Cause,** by reading. `corrections` in the redo publishes what only the redo has emitted, ends of actors too, after every event that survives. An event that survives keeps its first stamp, which no stamp of the redo matches.

**To try.** If an end of a name is new, or an event before one, retract that name's later events and ends, and publish them again in the redo's order.
