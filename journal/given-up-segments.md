# Segments that were given up

**The problem.** A forced recovery uses batch numbers again, and archives and exports knew segments by their batch numbers alone. Two fixes had each excluded
one kind of wrong segment by its place. Reading found more kinds, and tests in `archive/given_up.rs` and `replay.rs` reproduced them.

**The rule.** A segment is history only if its digest chain joins the kept checkpoint's. Each segment already held the digests at its start and its end.

| Way to know | Cost | Verdict |
|---|---|---|
| Follow the chain at every start | reads the whole history | Too slow |
| Save how far the chain has been followed | one more file to write, scrub and keep in step with the manifest | Not needed |
| Fetch history backwards from the checkpoint | a new protocol for gaps that no peer can fill | Not needed |
| Never write a segment beside one that it does not join | reads the two neighbours of each fetched segment | Chosen |

With the last, the segments between the last gap and the checkpoint are history, so a reader needs only their names. A replica still fetches forwards. If a
fetched segment contradicts one that is here and a gap lies after both, it waits until that gap is filled. A segment that is proved wrong is moved, and never deleted.

An export does not rely on that. It follows the chain itself, so it fetches one kernel's segments one after another, where it used to fetch them side by side.
What that costs was not measured. A trace needs only a few segments, and takes the word of a replica whose checkpoint is on the chain.

**What is left.**

- A checkpoint is not checked against anything. One from a left-out node is found out by the gate, at the next batch.
- A replica with no readable manifest and no peer that answers replays whatever segments it has.
- A damaged neighbour cannot be compared. If it is of another past, the replica may give hashes from the segments before it until the scrub has replaced it.
