# A Rust app's hash depends on its checkout's path

**Fixed.** An independent check of the clients and tools found it. It takes a path dependency outside the app's workspace.

- **The cause.** Only the workspace is remapped, and Cargo hashes the absolute path of anything else.
- **The fix.** Cargo runs the compiler through `forge/src/rustc.sh`. That gives each package's folder a fixed name, and replaces the hash of a local package with its name and version.
- **The test.** `a_module_is_the_same_wherever_a_package_outside_its_workspace_lies`.
- **The cost.** `crank build` does not use a `RUSTC_WRAPPER` of the user's.
