# A cut log file makes raft-engine panic, and a very large log keeps its files

**No bug.** A review listed it as K73.

The panic happens on the thread of a dry run, which writes nothing. The log is then called damaged, which it is, and its replicas refill from their peers like after any other damage.

A log of over 2 GiB with a rotten entry is not written anew. A replica cuts its log once that has outgrown its bound (`cut_log`), or at its next checkpoints. The entry goes with the cut, and the files are freed. So it costs room for a while, and loses nothing.
