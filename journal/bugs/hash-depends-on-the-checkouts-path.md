# A Rust app's hash depends on its checkout's path

**Open.** An independent check of the clients and tools found it. It takes a path dependency outside the app's workspace.

- **The cause.** Only the workspace is remapped, and Cargo hashes the absolute path of anything else.
