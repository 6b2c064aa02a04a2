# A new actor's guard opens the events of the destroyed actor that had its name

**No bug.** An independent check of the guards showed it, and asked whether it was meant.

A feed belongs to a name, as a token's scope and a plain message do. Events reach it while no actor has that name, and it outlasts a destroy so that its last events can be read.
The guard decides about a connection to that whole feed (N121). To cut it at a destroy would lose events in silence for an owner whose actor is closed and opened again.
The guide now says that an id must not pass to another owner.
