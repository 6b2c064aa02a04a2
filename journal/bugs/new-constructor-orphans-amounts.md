# A new constructor orphaned an actor's amounts

An independent check of the kernel found it.

A deploy added a constructor. A purse that had only been paid into then did not exist, and whoever opened that name had its money.

An actor with a constructor exists if it has stored fields, and amounts store none. A deploy is now refused if a type with an escrow gains a constructor. So is one that removes it, since a rollback is not checked. To count such an actor as existing is no fix, as nothing could make its fields.

The cost is that such a change needs a new type. Versions that were deployed before this check can still be rolled back to.

`a_type_with_an_escrow_neither_gains_nor_loses_its_constructor` shows it.
