# Optional fields without a migration

**The problem.** To add `note: Option<String>` took a copy of the old type, `up`, `down` and `merge`: 25 lines, kept for ever. Both SDKs could already read either form.
What forbade it was that old code writes a value back without the field.

**The rule** is [that for migrations](old-code-and-new-rows.md), with `down` dropping the field and `up` making it null. So old code may not overwrite or remove a value in which the field is set.
There is one exception, which needs no guess: a root value has no key to move to, so its new fields stay, and so does any field that old code left unchanged.

Only the chosen form was built.

| Option | Why not |
|---|---|
| Each struct carries its unknown members, as in Protocol Buffers | The one form in which a field follows a moved value. But a Rust struct cannot have a hidden member, and modules that are deployed lack it |
| The deploy makes a new shape by itself | Shapes are numbered by a module's own list, so two modules would disagree |
| Keep new fields under their key in rows too | That is the `merge` by which [a moved card arrives thawed](bugs/old-task-moves-and-blanks.md). An author may declare it, and the kernel may not assume it |
| Refuse every such write, in roots too | Most waiting tasks write their actor's fields, so an ordinary upgrade would pause vats |
| **The kernel looks through the stored value, by an outline of the old code's schema** | |

No format changes, and neither SDK does. The newest code never looks. Old code pays 128 fuel for each byte that it overwrites.

## Holes that reading found

| Hole | Closed by |
|---|---|
| A held task had no remedy | The next migration's `merge` or `ALLOW_REMOVAL` |
| That `merge` may have been written for other fields | Its result is refused unless the unknown members have survived |
| An earlier migration's `merge` reads by a type that lacks the field | It has an outline too |
| After a rollback, a field is added to a shape that a kept `up` already reads | The deploy is refused |
| The only module that has the field is dropped, and older code no longer looks | It is kept as a converter |
| One variant of an enum gains a field that another has, so an outline cannot tell which is meant | Fields inside unions still need a migration |
| A default that is not null makes null a value | Such a field still needs one |

TypeScript's `null` and `undefined` both count as unset, so old code may turn the one into the other.
