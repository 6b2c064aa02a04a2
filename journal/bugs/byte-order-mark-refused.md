# Files with a byte order mark were refused, and such a signing key was replaced

Reproduction: `byte-order-mark-refused`

## Cause

Each place read its file in its own way.

## Fix

`crank-files` reads them all, and decodes request bodies. A leading `~` is expanded in every path that `crank` takes.

## Test

`user_input::a_byte_order_mark_and_a_tilde_are_understood` and `a_key_that_an_editor_has_saved_is_kept`.

## Cost

One dependency, `encoding_rs`.
