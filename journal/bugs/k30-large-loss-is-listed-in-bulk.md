# After a large loss, half trades are not listed one by one

**Open.** A review listed it as K30, and no fix has been tried.

A kernel keeps 4 MiB of messages. What is older gets [one incident for each stream](lost-trade-has-no-incident.md), which names the messages by number, and no close passes while that is open. So the loss is not silent, but the operator must find its trades in an export.

The peer's history has those messages, and [the census](k16-fast-clock-runs-twice.md) already reads them. To list them, the peer's own kernel would have to be given them again with their replies, and hold an incident for each.
A lost request that touched no other kernel leaves no byte from which to list it.

`a_call_that_is_too_old_to_be_kept_is_listed_by_itself` is expected to fail.
