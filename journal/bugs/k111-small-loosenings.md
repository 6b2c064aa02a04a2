# Seven tests had been loosened a little

**No bug.** Found by a review of the checks.

## How it showed

K111. Most were changed after they had failed.

## Cause

Each was read again for a wrong answer that it could now hide, and none can:

- `dead_and_restart_of_five` waits a second more before a node returns. It runs in simulated time, and every line of its transcript is still exact.
- A full queue lets 51 to 54 calls finish. The test is about the neighbour's call, which must be among them, and all 61 must be answered. The tests beside it demand exact counts.
- A lie is staged again only if a request was given up, whatever the verdict. The first run with none must name the lie, and three without one fail.
- A hang counts after 45 minutes, and still fails. No test may assert a speed.
- A trace with four threads makes exactly four restores, of which one is the forecast's. With one thread it must make exactly three.
- Twenty undos may take four times the fuel of one only if the handler holds an object of its fields. To encode the fields for each, which the test is about, takes nine times.
- No replica reads a file in `given-up/`, and no peer has a copy, so nothing could mend it. The simulator still rots those files.

## Fix

None is needed. [The list of replaced tests](../replaced-tests.md) has each change.

## Test

Those named above.

## Cost

None.
