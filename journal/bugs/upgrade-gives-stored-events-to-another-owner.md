# The upgrade gave some stored events to another owner

- **Found by** an independent check of [the fix for owners](next-owner-reads-earlier-events.md), which had brought it.
- **It showed** as 22 of 1,702 events that their owner could read in format 7, and its predecessor after the upgrade.
- **Cause.** An event now precedes an end in the same millisecond, unless a border says otherwise. Format 7 has no borders, and had ordered the two by their kernels.
- **Fix.** An end from before an upgrade goes by the order of feeds, as it did then.
- **Test.** `ends::a_tie_with_an_end_from_before_an_upgrade_is_decided_as_it_was_then` in `server/src/http`.
