# A deploy or rollback that is repeated under its key, after a later one, gets 504 `unknown` for ever

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/tokens/overtaken-deploy-unknown-for-ever.py) is expected to fail.

A deploy or rollback that is repeated under its key, after a later one, gets 504 `unknown` for ever.

The manual says to send a command again with the same key after a 504, and that it takes effect once or gets 409 `overtaken`.
Here the repeat says "the module may be active on only some kernels; send it again" in a healthy cluster, however often it is sent.
Control: the same repeat before the later deploy gets 200.
