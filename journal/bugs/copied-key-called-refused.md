# A call whose key was handed on as text was called `refused` after it took effect

Reproduction: `copied-key-called-refused`

## Cause

A Python `Call` or a Rust `Request` took its own sends for all that there were, even after its key had been read.

## Fix

Reading the key, by any public way, counts as a send that may have been saved. TypeScript shows a key only after its last attempt.

## Test

`a_call_whose_key_was_shown_may_have_been_sent_from_elsewhere`, and its like in Python.

## Cost

A program that stores or logs a key before it sends gets `unknown` for most refusals. The error's code still says why.
