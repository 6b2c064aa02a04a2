# Patches to the JavaScript engine

Independent checks found five wrong results of QuickJS. Replicas agree on such a result, so nothing halts. The newest release mends two.

| Option for the other three | Verdict |
|---|---|
| Rewrite the script in the compiler | Not tried. Every comparison would become a call, and `new Function` would escape |
| Compile a corrected engine from C | Not tried. Every user would need a C compiler for WebAssembly, or the repository a binary |
| Replace instructions of the released engine as it is linked | Chosen. It takes eight patches, in `crates/typescript/src/patches.rs` |

The patches fit one file, whose hash the build checks. Their cost in fuel was not measured.

## Wrong guesses

- Closing a block's variables on entry was to cover every exception. A `catch` is entered past that point, which a test showed.
- The new release was to need no change to the glue. It does not start unless `random_get` succeeds, so the glue now gives it fixed bytes.

## Taking another release

Remove the patches and run the tests in `engine.rs`, which also compare 600 seeded random programs with Node.js. For those that fail, find
the places again with `wasm-objdump -d`. The file has no names, so go by constants:

| Function | How to find it |
|---|---|
| `js_bigint_float64_cmp` | It masks a float's 52 bits, and shifts them left by 11 |
| `js_eq_slow`, `js_relational_slow` | They call its only caller |
| `push_scope`, `close_scopes` | They are short, and emit the opcodes `enter_scope` and `leave_scope` |
| `js_parse_statement_or_decl` | It uses the address of the text "for await is only valid" |
| `js_parse_object_literal` | It uses the address of the text "duplicate __proto__ property name" |
| `js_Date_parse` | It compares a character with 8722, the minus sign |

`shortcuts.rs` needs three more. `JS_FreeValue` is exported. `set_value` swaps a word and calls it, and `js_poll_interrupts` counts down in the first call that the interpreter makes.

## test262

Its `test/language` at 3bdf15a6e2 was run once in the sandbox, each test as an indirect `eval` in a delivery. Tests of modules, tail calls,
decorators and `$262` were left out. Of 22,102, 115 failed in strict mode, and 73 of those also without it, where a strict `eval` makes no globals.
By their names and messages, which is as far as they were examined:

| Failures | Why |
|---|---|
| 23 | They need more fuel or stack than a crank has |
| 39 | They concern `eval`, `with` or global variables. An app's script is strict and makes no globals, and many fail only because the run used `eval` |
| 6 | Five valid programs are refused, such as a loop with two labels, which would fail the build. One invalid program is taken |
| 1 | It leaves a rejection unhandled, which fails a crank on purpose |
| 3 | `for await` looks up a promise's `constructor` too often |
| 1 | A computed key's `toString` runs after its value is evaluated, not before |

The last is now patched. The three before it are no fault of the engine. They count every look-up of `constructor`, and the handler that ran them made one as it awaited their result. `engine.rs` has a case that waits for that first, and counts what the language says.
The suite did not show [the stale parameter](bugs/ts-default-closure-sees-old-parameter.md), so it does not replace the random programs.
