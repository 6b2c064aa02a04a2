# The first Rust build on a machine has another hash

**Open.** An independent check of the clients and tools found it.

- **The cause.** `forge/src/cargo.rs` lists the registry's folders, to remap them, before Cargo has made them.
