# Slow archives

**Problem.** A leader marked a checkpoint only when its own archive had sealed the last. A review stalled that archive and sent 1.15 GB: no replica
took a checkpoint, and the next segment was over the reader's limit of 1 GiB. In the simulator, 600 calls of 1 KiB left a healthy follower at batch 622 with
its checkpoint at 27. With the stall on a follower, that follower's log held all 679 KB.

| Option | Verdict |
|---|---|
| Mark checkpoints whatever the archive is doing | All replicas merge their layers at the same checkpoint, so a merge that outlasts three checkpoints would stop the kernel |
| Put a checkpoint off, up to four times the usual work | Chosen. A segment has a bound, and the kernel waits only after eight times that work has passed one stalled seal |
| Split a large segment into several files | It bounds no memory, and segments would no longer end at checkpoints |
| Let the archive refuse a segment that is too large | Kept as a last check. Alone it would stop the kernel for good |

The factor of four is a judgement, and was not measured.

**The lead moves before the kernel waits.** A replica whose archive has had two checkpoints to seal for an election timeout counts as unfit, like one with a stalled disk.

**Handing over was not enough.** The old leader is then a follower with a stalled archive, and it kept every entry since its last checkpoint. Past 32 checkpoints'
worth it now cuts its log as a halted replica does. With a fixed limit, a kernel that takes longer to load than the log takes to fill would never catch up, so each
load that comes too late doubles the limit. An archive that stands still finishes no load, and its limit stays.

**Not bounded.** The log is never cut past what a majority's histories hold, so it still grows while no majority has a whole history.
