# A charge is made, its answer is lost, and the repeat gets 401 since a credential has lapsed

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/lapsed-credential-hides-a-charge.py) is expected to fail.

A charge is made, its answer is lost, and the repeat gets 401 since a credential has lapsed (N136).

A server checks credentials before keys, so that says nothing of the first attempt. The actor hears a plain 401, and pays again.
Controls: the lost answer alone, the 401 alone, and 429 in its place.
