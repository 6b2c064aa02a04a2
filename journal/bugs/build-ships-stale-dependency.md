# `crank build` ships an old npm dependency

**Fixed.** An independent check of the clients and tools found it. After a pull that raised a dependency, the module still had the old one.

- **The cause.** `typescript/src/build.rs` runs `npm ci` only if there is no `node_modules`.

- **A first fix failed.** It ran `npm ci` if npm's record of what is installed differed from the lock file. An independent check showed that the record can be wrong, and that a build with no network emptied `node_modules`.
- **The fix.** `dependencies.rs` compares each package's own version with the lock file, also a workspace's, and refuses the build. Another commit of a Git package with the same version goes unseen.
- **The test** is `a_package_of_another_version_than_the_locked_one_is_refused`.
