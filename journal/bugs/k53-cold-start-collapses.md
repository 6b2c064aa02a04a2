# A cold start at full load collapses (K53)

**Open.** It is [cold-start-collapse](cold-start-collapse.md).
