# The last seed with the authority's key was removed

Reproduction: none but the test. It came with the fix of [orders-report-falsely](orders-report-falsely.md).

Found by an independent check of [orders-report-falsely](orders-report-falsely.md).

## How it showed

A seed was being removed. While its replicas moved, the other seeds lost their keys. The removal ended all the same, and left nobody to renew certificates.

## Cause

That another issuer answers was checked when the removal was ordered. That used to be its last moment, and had become its first.

## Fix

The steward checks it again before it ends the removal of a seed. Until then the node stays `removing`, and the steward's log says why.

## Test

`security::peers::a_seed_that_has_become_the_last_with_the_key_while_it_drained_stays_until_there_is_another`, which failed without the fix.

## Cost

While such a removal waits for seeds that are down, each of the steward's rounds takes up to 1.2 s longer. `crank nodes remove` goes on waiting, and does not say why.

## Independent check

Read, and not run beyond its test: two removals at once, an expulsion during a removal, and a change of steward. Each order counts a seed that is being removed as gone, so no fault was found.
