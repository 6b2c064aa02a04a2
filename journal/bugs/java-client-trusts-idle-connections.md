# Java's client trusted idle connections

**Found by** an independent check of the clients.

**How it showed.** Behind a firewall that forgets them, the first call after a quiet spell was given up.

**Cause.** JDK 17 keeps them for 20 minutes.

**Fix.** The client sets the JDK's one property to 5 s unless it is set. That comes too late in a program that has already used `java.net.http`. Replacing the `HttpClient` instead would leak a thread and its sockets until the next collection, since JDK 17 cannot close one.

**Test.** None in the repository.

**Cost.** It holds for the process's other HTTP clients too.
