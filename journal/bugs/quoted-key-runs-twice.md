# A key in quotes was another key in a batch than in a header

**Fixed.** It was shown by an independent check of the clients. The same text ran twice.

- **The cause.** Only the header lost its quotes.
- **The fix.** `key_of` takes all quotes off on every route, and `EarlierUse` looks for spellings that were stored with them.
- **The test.** `a_key_in_quotes_is_the_same_in_a_header_a_batch_and_a_look_up`.
- **The cost.** A quoted key costs two reads.
