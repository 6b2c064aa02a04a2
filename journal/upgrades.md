# Upgrading an actor that is never idle

**The problem.** A waiting task is memory that only its own module can read, so it must finish on that module. But it shares its actor's
state with every new delivery. Tidewater's busy contracts always have a settlement waiting, and its largest firm has thousands of rows. Before
this, a new module was simply started on the old bytes.

## Old tasks and new state

Only the last of these was built.

| Option | Why not |
|---|---|
| Hold new deliveries until the actor's old tasks have ended | An old task may wait for a call back into its own actor, or sleep for a day |
| Keep an actor on the old code until it has no task | A busy actor never migrates, and gets new code's messages meanwhile |
| Migrate the whole actor at its first delivery, and fail its old tasks | Stalls settlements between their commits, and one crank cannot convert a million rows |
| A sweep in the background | Needs all the rest anyway, for whatever it has not reached |
| **Mark each value with its shape, and convert it as it is read, up or down** | |

The last gave more than was asked of it. Views need no special case. A rollback is old code reading through `down`. A failure has overwritten
nothing. Its price is that a migration sees one value and no more, and can never be deleted.

**`up` and `down` are not enough.** An old task reads a value through `down`, changes it and writes it back, and what only the new shape
held is gone. So the write goes up at once, and `up` is shown the value that it replaces. An automatic three-way merge of the CBOR was
considered; it guesses, and the kernel would have to read values. An argument that the author must name does neither.

The same thought overturned the first plan for the schema check, which let state gain an optional field with no migration. Old code ignores
the field, and drops it at its next write. State must now be *equal*, or have a migration.

**Whose migration runs** was first going to be the reader's own. Then a task of a version with a broken migration would meet it again after the
mending deploy, for ever. It is the latest release that declares it.

## When a migration fails

To fail the delivery is simplest, and loses no state. But the delivery may be the second commit of a trade, and a bad deploy would then stall
every settlement in flight. To fall back on the old code hides the fault, and needs that code for ever. So the delivery is held back and its vat
paused, until the next release. Most of the work was to take a resume back whole: the call reopened, the replies that had come early restored,
a timer unspent. One test sends all of those into a broken migration.

## Kernels that switch at different moments

A check can make old messages suit new code. To demand the reverse too would forbid most upgrades, and an old firm that ignores a new `fee`
field is worse than one that fails. A version in every message would cost every delivery a byte and a comparison. A frame in each stream, sent
before the new code runs, costs a delivery nothing. It does cost K² frames an upgrade: 4,032 at 64 kernels, and a million at 1,000, which has
not been measured. Since releases are numbered and the highest wins, it also ended the old hazard of two deploys leaving kernels on different
versions.

## Which modules go

A scan of the tasks at each release would be a pause that grows with them, so each module's tasks are counted as they come and go. Values are
not counted by shape, which would cost every write; so a module that alone knows some shape stays until another does.

## What it costs

The pause that remained had nothing to do with state: `Install` compiled the module inside its batch. A deploy now has every node compile it
first, off the run threads. Three nodes, four kernels, 500 settlements a second, an upgrade in the middle; alternating runs of a development
build on a machine overloaded five times, so only the difference means anything:

| | p99 of the worst second |
|---|---|
| Compiled in the batch | 995 and 1,589 ms |
| Compiled beforehand | 159 and 166 ms |

An app that has never migrated pays a comparison for each value read or written, and a count for each task that waits. One that has pays an
allocation for each write, and a nested run of the sandbox for each value of another shape that it reads. None of these has been timed apart.
