# A recovery revokes thin trades although `--add` gave every lost request back

**Open.** An independent check of reservations found both of these. Neither has a test yet.

- Thirty clients traded on six thin split firms, with no cancels, timeouts or waits. A kernel lost its last batches, and all its requests were given back. The recovery revoked 8 to 34 confirmed transactions in five runs, and 15 to 24 before reservations. All were listed, and the books agreed. The likely cause is the place that is guessed for an added request among other changes to a scarce asset.
- Without `--add`, the report's `lost` names 0 or 1 of those trades, where it named 139 before reservations. A call and its `Commit` named their request, and a reservation's notes probably do not.
