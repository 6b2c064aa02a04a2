# `crank build` handed over an old module as new

Reproduction: `build-ships-stale-module`

Found by the review of `72f2b53`.

## How it showed

After a source file was replaced with an older copy, or the app was given a `[lib] name`, the build succeeded and gave the module from before.

## Cause

Cargo goes by the times of files. And the module's name was guessed from the package's.

## Fix

The build keeps a digest of the sources of each local crate, as the compiler lists them, and removes what was built from any other text
(`forge/src/sources.rs`). That covers the crates that the app depends on, included files, and crates that a failed build has left. The module is the
file that Cargo says it built. Cargo's own checksums are not stable yet. TypeScript is compiled anew at each build.

## Test

`a_module_is_that_of_its_sources_whatever_their_times_and_its_name`. It was seen to fail without the fix.

## Cost

Each build reads the local sources once more.

## Independent check

A file that only a build script reads was still judged by its time (run). What a local script names with `rerun-if-changed`, or all of its package if it
names nothing, now counts among its sources. `a_module_has_what_its_build_script_would_read_now` failed on its first case before, and gained the other two with the fix.
A file that a script reads and leaves out of its list is not seen, as in Cargo.
