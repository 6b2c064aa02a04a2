# Patches to the JavaScript engine

Independent checks found five wrong results of QuickJS. Replicas agree on such a result, so nothing halts. The newest release mends two.

| Option for the other three | Verdict |
|---|---|
| Rewrite the script in the compiler | Not tried. Every comparison would become a call, and `new Function` would escape |
| Compile a corrected engine from C | Not tried. Every user would need a C compiler for WebAssembly, or the repository a binary |
| Replace instructions of the released engine as it is linked | Chosen. It takes six patches, in `crates/typescript/src/patches.rs` |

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

The engine has not been run against test262.
