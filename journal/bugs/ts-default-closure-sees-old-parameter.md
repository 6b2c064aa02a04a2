# A closure in a default value never sees another parameter change

**Fixed.** An independent check of the core found it.

`function pay(left, fits = (bill) => bill <= left)`, whose body lowers `left`, paid 300 out of a budget of 100. QuickJS gives the body copies of the parameters that such a closure has.

## Fix

The build refuses a lasting closure in a default value that uses a parameter which is assigned to, in packages too (`compiler/parameters.mjs`). No patch of the engine was tried.

## Test

`crates/typescript/tests/mistakes/parameters.ts`.

## Cost

Such a closure must be made in the body. Code that `new Function` or `eval` compiles is not checked.
