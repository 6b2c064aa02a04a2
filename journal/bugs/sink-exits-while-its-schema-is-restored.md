# A sink exits while its schema is restored

**Open.** An independent check of the sinks and clients found it. It takes a role that was granted the schema, and does not own it.

- **The cause.** Grants are restored last, and the sink takes error 42501 for a lasting one.
