# The first Rust build on a machine has another hash

**Fixed.** An independent check of the clients and tools found it.

- **The cause.** `forge/src/cargo.rs` lists the registry's folders, to remap them, before Cargo has made them.
- **The fix.** The list is gone. [A script around the compiler](hash-depends-on-the-checkouts-path.md) names each package's own folder.
- **The test.** That of the other bug, which takes the same path.
