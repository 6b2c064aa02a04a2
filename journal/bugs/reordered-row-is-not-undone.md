# A failed request leaves a TypeScript record in the order that its step gave it

**Open.** An independent check of [the fix for idle steps](ts-idle-step-still-undone.md) found it.

96095e44 undid it. A step that only reorders members now counts as idle, so its undo is dropped, but the new order is stored. A row that is reordered with no undo stalls the request, as before. To send the undo would make money where the order means nothing.
