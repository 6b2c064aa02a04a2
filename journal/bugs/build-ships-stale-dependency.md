# `crank build` ships an old npm dependency

**Open.** An independent check of the clients and tools found it. After a pull that raised a dependency, the module still had the old one.

- **The cause.** `typescript/src/build.rs` runs `npm ci` only if there is no `node_modules`.
