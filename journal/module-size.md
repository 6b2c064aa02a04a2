# What filled the modules

**The problem.** Tidewater's module had 1.6 MB and the counter's 0.55 MB, and compiling them was nearly all of a restart. By the names of their functions, most of it was `schemars`, `serde_json`
and the probes that refine and check schemas. That code runs once, when a module describes itself. An argument's decoder also brought in its schema, to read number keys.

**What we chose.** The build runs `crank_describe` in an interpreter, and links the app again with a function that returns those bytes. The linker drops the rest. The interface is unchanged, and a module that was built in any other way still works.
One that cannot describe itself is left whole, so the deploy gives its reason as before. [Plain types](plain-codecs.md) need no schema to be read; one argument of another type brings `schemars` back.

| Bytes | Before | After |
|---|---|---|
| Tidewater, nine deliveries | 1,070,000 with names | 385,000 |
| Tidewater, which also lost its escrow's code | 1,589,000 | 406,000 |
| The counter | 555,000 | 125,000 |

Plain codecs alone took 2% off the first, since serde's decoders stay for errors and other orders of members. Those are now roughly a fifth of it.

| Not built | Why |
|---|---|
| Compile the app twice, with and without its schemas | The compiler's front end runs twice, and Cargo keeps one file for both |
| Remove unreachable functions from the finished module | Whatever is in the table of function pointers would stay. Only the linker knows who uses those |
| Describe in the sandbox, at build time | It would compile all that we want to drop, and make the build tasks wait for wasmtime |

The build is no quicker: the schemas' code is still optimised before it is dropped.
