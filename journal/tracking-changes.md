# Tracking changes for checkpoints

**Problem.** A checkpoint must not stop the crank loop. Beforehand, collecting 20,000 dirty records out
of 2,000,000 was measured at 7 ms, and a flood makes 500,000. The lattice hash also needs each
record's *old* value, to subtract it. And whatever is forgotten by the tracking makes a restored kernel
differ from one that never stopped, which is the worst kind of bug to find later.

**Options.** Only the last was built.

- *A set of dirty keys.* The checkpoint looks each one up: the 7 ms above, growing with the load. It
  needs a second map for old values, and so two searches for every write.
- *Persistent B-trees, and a diff off the loop.* Nothing can escape, and a snapshot is free. But the
  first write to a leaf after each checkpoint copies it, touching the reference count of every value in
  it, and lanes would have to live in a tree too.
- *Write the scheduler whole each time.* Simple, but it costs what is queued, not what changed.
- *A list of changes that holds both values.* Each live value remembers its entry in the list and the
  era in which it got it. A write updates the entry in place, with no search. A checkpoint takes the list
  and starts a new era. What is made and removed within an era frees its entry.

**Result.** With 202,055 changed records (50,000 new waiting tasks, their holds and their contracts),
`checkpoint()` took 19 us. Sealing took 475 ms of another thread's time, 2.4 us a record. The price is one
more reference count for each write; `Changes` was under 1% of the profile, not counting what was inlined.

**A wrong guess.** The list was first one growing array, as was each lane, on the belief that doubling is cheap.
Queueing 500,000 messages then made single batches of 12, 95 and 107 ms in three runs. With the list in chunks
of 1,024 and lanes linked, the longest were 0.6, 5.0 and 5.3 ms, on the same overloaded machine.

The type system does the rest: a tracked value can only be changed through its list. Tests compare all
checkpoints laid over each other with a listing of the live state.

Messages and turns were later [spared](delivery-cost.md) their entries unless they outlive their batch. There the types
no longer suffice: the owner must adopt them, and only those tests would notice if it did not.

**What that did not catch.** State can also hide in the *shape* of the structures. The door's check returned
early when a peer had no outbox, and an empty outbox has no records, so a restored kernel could admit what
another refused. It needed a kernel limit below the window, which the defaults do not have. Rereading found it,
and a test now holds it.

Actors' values, tasks and running keys have since left these lists, whose entries and reference counts were cold: see [cold-state.md](cold-state.md).
