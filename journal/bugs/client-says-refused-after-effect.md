# The Python and TypeScript clients called a settled trade refused

Reproduction: `client-says-refused-after-effect`

Found by the review of `72f2b53`.

## How it showed

A call ended `unknown`, and was sent again as the READMEs show. It then ended `refused`, since no node could be reached or its key had expired.

## Cause

Each `send` counted only its own attempts.

## Fix

A client says `refused` only if it knows every attempt under the key. It does for a key that it has made: a Python `Call` keeps a record
of its sends, and TypeScript makes a new key for each. Under a key that the caller gave, a refusal leaves the outcome `unknown`. The
exceptions are `bad_json`, `bad_argument` and `key_conflict`, which hold for every attempt, as a kernel looks the key up before it reads the argument.

A table of the keys that a client has sent would not do, since the earlier attempt may be another process's.

## Test

`test_a_refusal_says_nothing_of_another_send` in Python, and "a refusal says nothing of another send with the same key" in TypeScript. They
cover `send`, `submit` and `batch`. Both were seen to fail without the fix.

## Cost

A first attempt under the caller's own key that is refused now ends `unknown`. Its `code` still says why.

## Independent check

Both clients' `send`, `submit`, `wait` and `batch` were read, and nothing was found. The console had the same fault: see [console-forgets-key](console-forgets-key.md).
