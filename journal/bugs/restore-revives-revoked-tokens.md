# A restore brought revoked tokens back

Reproduction: `restore-revives-revoked-tokens`

Found by the review of `72f2b53`.

## How it showed

After a restore with the same authority, a token that had been revoked read a firm's cash again.

## Cause

Revocations are in the control plane, which no export has, and tokens are good wherever their authority is.

## Fix

The founder of a restored cluster notes that every token made until then is revoked, as storage.md always said. Carrying the revocations in the export would miss
those that came after it. `crank dev` makes its admin's token after the founding.

## Test

`a_restore_revives_no_token_even_if_it_was_revoked_after_the_export`. It failed with the note taken out.

## Cost

Every principal needs a new token after a restore, the first admin included. The note is dated by the founders' clocks. Each request looks up one more note.

## Independent check

A restore also [revived removed nodes](restore-revives-removed-nodes.md). And a founder whose clock was ahead [locked everybody out](wrong-clock-locks-out-a-principal.md#independent-check). Both were reproduced and fixed.
