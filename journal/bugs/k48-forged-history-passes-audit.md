# A history that a former majority has forged passes an audit with old keys

**Open.** It was known from the checks of [outsiders' keys](forged-with-outsiders-keys.md) and [reopened kernels](reopen-excuses-forgery.md).

## How it showed

A former majority can sign another continuation for an auditor who has only old keys. `tampering.rs` shows that.

## Cause

Such a history has valid signatures by the only keys that this auditor knows.

## Fix

None was tried. Only something from outside the history can tell the two apart, such as newer keys or a receipt.

## Test

None.

## Cost

None.
