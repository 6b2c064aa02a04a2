# A split outlived its actor

An independent check of the kernel found it.

One transaction split a wallet and destroyed it. Its branches then took payments, which the name's next owner had.

The split was a message to the home, which split whoever had that name. It was fixed with [the credit that landed in a destroyed actor](credit-lands-in-destroyed-actor.md): a home that does not exist does not split.

`a_split_ends_with_an_actor_that_the_same_transaction_destroys` follows the reproduction. It was written after the fix.
