# Restores, repairs, upgrades, destroys and scopes had no rule in the outside check

**Fixed in part.** Found by a review of the checks.

## How it showed

K100. The check of the promises passed on programs that broke several of these, since it destroyed no actor, mended no incident, restored nothing and ran one build.

## Cause

Its apps could not bring those cases about.

## Fix

Three clusters run a new app, [the lockers](../../checks/promises/README.md#the-lockers), under eight new rules. Like the hard cases and clearing, they are in the full run only.

Four more, [the scribes](../scribes.md), judge the serial order, time, a recovery's answers, sites and sinks under six rules, with 20 lies.

Of the 569 promises, 332 still have no rule there, among them those about memory, allowances, S3 and the conversion from format 5. [The list](../../checks/promises/PROMISES.md) shows each.

## Test

Each rule objects to lies that are planted in the run's own records, 21 in all. On the programs of `96095e44`, four of the rules fail:

- `destroys`: an undo and a waiting handler reach a successor.
- `scopes`: a token polls requests beyond its scopes.
- `restores`: calls from after the cut do not run when they are sent again, and a lost payment is not withheld.
- `repairs`: a kernel serves from an old disk, though its peers know of later batches.

The first run of `builds` found a new bug. The earlier build accepted a module of the newer SDK and failed its undos, and the newer build computed other results for those batches, so its replicas halted.

The check's own mistakes were these. It expected a retry to close a stalled task's incident, and a lost UUIDv7 to run again after a vouch.

## Cost

Up to three minutes of the full run, beside its other clusters. CI builds two more small apps.
