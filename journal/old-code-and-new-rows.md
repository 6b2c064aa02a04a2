# Old code and new rows

**The problem.** Old code sees a newer row through `down`, so what it writes lacks the new fields. Seven bugs had each added a way to guess where such a row had gone:
rows that a task had taken out, rows that it had added lately, digests of members that two rows had exchanged, and whether the task had "done other work". That was
646 lines, three limits, and seven members in every saved task. It still lost confirmed fields in [a move that blanks its row](bugs/old-task-moves-and-blanks.md)
and in [every write after a rollback](bugs/rollback-drops-fields.md).

**The rule.** Old code may overwrite or remove a newer value only if `up(down(value)) == value`, or if the migration declares what becomes of the new fields
(`kernel/src/apps/old_writes.rs`). A task remembers nothing for it.

## Choices

Only the chosen forms were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is it checked? | Once, on the crank's net writes | At each write: `take` and then `insert`, the usual way to edit a row, would be a removal. It also puts a look-up on each write's path |
| Is a row that is written back unchanged exempt? | No | Old code that sets 5 dollars where 5.37 is stored may mean 5.00. That would be a guess again |
| Which comes first, `merge` or the round trip? | `merge` | If `up` derives a limit of twice the cash, a limit that was set to exactly that passes the round trip, and would then follow the cash though `merge` says that it stays. `merge` is also one run of the guest, against two |
| Is removal allowed for each value, as `may_drop` was? | No, for the whole migration | A rollback no longer frees a held task, so some deploy must. A question for each of 100,000 rows may not fit the fuel, and a constant is asked once |
| Is the declaration optional? | No, but it may be empty | An app that relied on a rollback dropping fields would still build, and then be refused in the middle of a rollback. In Rust it is a second trait, because only a missing trait can have an error message of our own |
| Does `up` keep its second parameter? | No | Every author had to use it, so it declared nothing |
| Are values compared as bytes? | With the members of maps sorted | A migration's copy of a type may list its fields in another order, and a flattened hash map has no fixed order |
| Does the crank fail, or is it held back? | Held back, as for a migration that fails | The delivery may be the second commit of a trade |

## What it does not do

A copy never carries new fields. Old code that reads a frozen card and writes it elsewhere, and leaves the first alone, makes a thawed card. To stop that, reads would have to fail too, and
an author who wants that can make `down` fail.

## What it costs

An app without migrations pays one comparison a crank, and no longer pays at each ask and in each task. One with migrations also reads the shape of each value that a crank has replaced.
Two things that used to work are now held back until `ALLOW_REMOVAL` is declared, which drops the fields: to put a row back after an await, and to move it unchanged to another key.

## An independent check

It read the manual and the code, and ran each hole that it suspected on a real kernel, with Rust apps. Four were real. Each is fixed in the kernel, and has a test that failed without its fix.

| Find | Fix |
|---|---|
| An old `destroy` removed 100 confirmed coins in a map that only the new version has. The manual said so, but the same coins in a new field were safe | Such rows are new as a whole. The remedy is to retire the map, or to give it a migration that allows removal |
| It also removed the amounts of an escrow that the new version had added, if the actor had never split. A test demanded that | It fails, as it did for an open hold |
| A rolled-back method that changed no field turned 537 cents into 500. `down` gave the fields in another order, so the SDK stored them again, and `merge` took that for a write. With no `merge` it would be refused | The kernel drops such a store if the root value is newer than the code |
| The version that retired a migrated map was taken for old code, and could not destroy its own actors | A retired map is not new |

Release numbers cannot say whether code is older than a map, since a rollback is a later release. So code is older if it neither has nor retires the map, and the deploy check keeps a retired map retired.
No build can know whether old code will destroy an actor that has such rows, so this refusal comes only at run time.

Chains of two migrations held, and now have a test. These remain:

- With a `merge` that accepts every write, [a moved card](bugs/old-task-moves-and-blanks.md) still arrives thawed, and swapped rows exchange their new fields. The changelog and the build's advice led to just that `merge`. Both now warn of it.
