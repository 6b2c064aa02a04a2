# A token that was revoked while the disks were full works again after a restart

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/tokens/full-disk-revives-revoked-token.py) is expected to fail.

A token that was revoked while the disks were full works again after a restart.

The revocation gets 200, and every node answers the token with 401. The nodes are stopped, their disks are enlarged, and they are
started one after another. The first honours the token for as long as it is alone, and all do until the control kernel serves.
Control: the same with room on the disks. Each disk is a tmpfs, so this needs a mount namespace of its own.
