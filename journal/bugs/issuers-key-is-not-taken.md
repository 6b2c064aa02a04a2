# A new key under an old name, or one with padding, shut users out

It was found by trying other systems' bug reports. A node fetched the keys only for an unknown `kid`, and passed over a key that it could not read without a word.

Any token of the issuer's that no known key has signed now has the keys fetched, at most once a second. Numbers in plain or padded base64 are read. A key that still cannot be used is named in the log, and in the refusal of its tokens.

`a_key_that_does_not_fit_has_the_keys_fetched_and_a_padded_one_is_read` shows it. A false token now waits for that fetch too, and gets 503 while the issuer is down.
