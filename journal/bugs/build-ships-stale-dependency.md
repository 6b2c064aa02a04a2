# `crank build` ships an old npm dependency

**Fixed.** An independent check of the clients and tools found it. After a pull that raised a dependency, the module still had the old one.

- **The cause.** `typescript/src/build.rs` runs `npm ci` only if there is no `node_modules`.

- **The fix.** `dependencies.rs` compares the lock file with npm's own record of what is installed.
- **The test** is `a_package_is_installed_again_only_once_the_lock_file_names_another`.
