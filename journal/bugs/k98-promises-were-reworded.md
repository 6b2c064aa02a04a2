# Three promises were reworded, and the short manual dropped 31

**Fixed.** An independent check of the documents found it. 27ad91b2 made the list of all 397 promises [the project's](../../checks/promises/PROMISES.md), and restored those 31 to the manual. D144 has lost its exception.

D21 and D122 keep the wording of 96095e44. Their older wording was about mechanisms that 96095e44 no longer had: an undo that the caller attaches to a call, and the watch over values in TypeScript methods that are not isolated.
[undo.md](../undo.md) and [awaits.md](../awaits.md) say why those were replaced. No test reads the documents, but [an independent check](../replaced-tests.md) compared the rows.
