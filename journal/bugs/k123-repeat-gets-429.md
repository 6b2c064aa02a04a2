# K123: a repeat of a saved call gets 429

**No bug.** An independent check of the promises found it.

Only a kernel knows keys, and repeats can come faster than it can look them up, so a node with bounded memory must refuse some. A 429 speaks only of its own attempt, and every client
reports `unknown` if an earlier one may have been saved. [repeat-refused-for-load](repeat-refused-for-load.md) has the argument and the tests.
