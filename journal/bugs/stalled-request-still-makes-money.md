# A stalled request still makes money if its credit and its debit are in different tasks

**Open.** An independent check of the fixes for [K23](k23-debit-refunded-credit-stays.md) and [K24](k24-change-taken-back-twice.md) found it.

A callee that debits and fails is refunded, though its caller has credited with no undo. A callee that forwards to its undo's own method is refunded twice. Marks and undos are judged for each task alone.
