# A password entered the history if another secret was a part of it

An independent check of the guards found it, with an account's id and `id:password`. Secrets were replaced one after another, by name, so the first spoiled the second's match.

All matches are now found in the original text, and those that overlap are replaced as one. `nothing_is_left_of_secrets_that_overlap` shows it.
