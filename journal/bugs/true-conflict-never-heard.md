# After one 503, a server's true 409 ("the seat is taken") is retried until the timeout, and the request stalls

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/true-conflict-never-heard.py) is expected to fail.

After one 503, a server's true 409 ("the seat is taken") is retried until the timeout, and the request stalls (N133, N136).

No answer was lost, and the guide lists no retry after 409. Controls: 409 alone, and 402 after a 503.
