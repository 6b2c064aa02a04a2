# A seed with a wrong clock shut a healthy node out

Reproduction: `seed-clock-poisons-certificates`

Found by the review of `72f2b53`.

## How it showed

A seed whose date was two days ahead gave a node a certificate that was not valid yet. Nobody could reach that node, even after a restart.

## Cause

The node took and saved what it was given, and looked only at when it would expire.

## Fix

A node refuses a certificate that is not valid by its own clock, keeps the one that it has, and asks again, of any seed. It also renews at once one that it holds and that is not valid, as a
seed's own is after its clock was mended.

## Test

`a_node_keeps_its_certificate_rather_than_take_one_that_is_not_valid_yet`. With the check taken out, the node never asked again.

## Cost

None.

## Independent check

By reading, with a seed's clock ahead or behind, by more or less than a day: a node either refuses the certificate, or gets one that every right clock accepts.
