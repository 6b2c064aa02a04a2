# A look-up says 404 of a call that is saved and still queued

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/queued-call-never-admitted.py) is expected to fail.

A call is saved and waits in its actor's queue. It gets 504, its look-up gets 404, and it runs later (D136, N123, D130).

Control: a call that has begun, and sleeps; and the same keys once their calls have ended.
