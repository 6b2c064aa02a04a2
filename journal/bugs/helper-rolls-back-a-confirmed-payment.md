# A helper's roll-back dropped payments that the answer confirmed

It was found by building a clearing house from the manual. A payroll called `this.tryPay(..)`, which declined one item with `ctx.rollBack(false)`. The payroll answered 200 and named two people as paid, and nobody was. Rust did the same.

The roll-back was a flag for the whole handler, whoever set it. Now the macro and the compiler sign each roll-back in a method's own body. It counts if that method is the one that was delivered to. A helper's counts only if
the method answers with that very value, and calls nothing in between. Any other fails the handler, and says to call through `ctx.me`. `()`, `None`, `null` and `undefined` prove nothing, so no helper can use them.

Ending the handler at once was rejected, since the helper's value need not be of the method's type. A savepoint for each function would need a new ask before every call of a helper.

`a_helper_that_rolls_back_fails_the_method_unless_that_answers_with_its_value` shows it in each language. Each call of a transaction tests one more flag.

An independent check of this fix found that Rust took all from an `async` block to the next `;` for a helper, and so failed a method's own roll-back in an `else`. A block now ends with its braces: `only_a_methods_own_calls_are_signed`.
