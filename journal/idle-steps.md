# Whether a step has changed anything

**Problem.** An undo must be sent exactly if its step has changed something that is not kept. Two answers were not enough.
A step that takes a key out of a record and puts it back, and one that turns a rota, leave the same bytes. To send the undo [made money](bugs/ts-idle-step-still-undone.md) for the first,
and to drop it [left the second turned](bugs/reordered-row-is-not-undone.md). And a kept change [divided its step](bugs/ts-kept-field-divides-step.md) into parts that were judged as wholes.

**Chosen.** A step's own changes are followed member by member, through all its parts, and there are three answers. The kernel gives them for rows, and the TypeScript SDK for its fields.
A Rust step [cannot keep a field](kept-fields.md), so its fields are compared by their bytes.

| The step has | On a failure |
|---|---|
| Left each member as it was. Around a kept change to the same integer, its own changes add up to 0 | No undo is sent |
| Changed a member. Around a kept change to the same number or list, its own changes add up to another number, length or [sum](#lists) | The undo is sent |
| Only reordered a record, or changed any other value both before and after a kept change to it | The request stalls, and its incident lists the undo for a `retry` |

The order of a struct's members means nothing, nor does that of a map which is flattened into it.

| Option for a record's order | Why not |
|---|---|
| Count it, or ignore it | Each was tried, and answered `failed` wrongly |
| Sort records as they are stored | A stored value would not come back as it was |
| Refuse the step | It would fail requests that succeed today |
| Have the kernel put the old order back | Other deliveries may have turned the rota since |

**TypeScript's fields.** To encode them at each step [ran out of fuel](bugs/ts-undo-steps-run-out-of-fuel.md), and a budget for that made the answer depend on their size. So the engine now copies the fields that a handler has in hand,
and finds their first difference, which decides the usual step. These are the steps that one crank has fuel for, if each changes a member of a record:

| Members of the record | 2 | 100 | 1,000 |
|---|---|---|---|
| Encoding within a budget, and guessing beyond it | 439 | 670 | 115 |
| Copying and comparing in JavaScript | 509 | 106 | 12 |
| Copying and comparing in the engine, which was chosen | 981 | 332 | 42 |

A crank whose steps each change one number has fuel for 2,720 of them, where it had 3,363.

## Lists

A field or a key has a name, but a list's item has only a place, which a kept change may shift. So if a step changes a list both before and after a kept change to it, its changes to all the items are added up, member by member.
If they come to another length, or leave each length alone and come to another sum, the undo is sent. Anything else is in doubt.

| Option | Why not |
|---|---|
| Pair items by their places | It [refunded an idle step](bugs/kept-list-change-misleads-undo.md) after a kept sort |
| Follow them by their values | It [confused equal items](bugs/equal-item-withholds-undo.md), and lost one that the kept change had altered |
| Follow them by their identity | Numbers and rows have none |
| Send the undo if any part of the step has changed something | It [refunds a debit that was taken back](bugs/ts-kept-field-divides-step.md) |

Names are taken at their word. If a kept change moves a value to another field or key, a step that changes it in both places has changed two things.
