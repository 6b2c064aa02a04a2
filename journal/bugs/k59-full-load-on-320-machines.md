# The full load collapsed on 320 machines, and has not been tried there since (K59)

**Open.** At c45a34cd, [79,000 of 134,000 trades a second settled](../../docs/performance.md). Several causes have been fixed, but only on 40 machines. Only a run at full size can settle it.
