# The repeat of a revocation revoked later tokens

Reproduction: `security::tokens::a_repeat_of_a_revocation_spares_the_tokens_that_were_made_since`

Found by an independent check of [resume-applied-twice](resume-applied-twice.md).

## How it showed

A principal was revoked, and given a new token. The revocation was repeated with its key, and took effect again as of that time.

## Cause

A revocation changed the map directly, and not as a directive. So its key was ignored.

## Fix

It is an order like any other (`server/src/http/tokens.rs`), and its answer names the time that the map has.

## Test

That test. It failed without the fix.

## Cost

A revocation has an entry in the control kernel's logbook.

## Independent check

By reading only: a revocation's date is always later than the map's, so it always has a fact to log, and spends its key. A repeat is done without its new date. Nothing was found.
