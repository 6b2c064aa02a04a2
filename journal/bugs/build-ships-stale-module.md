# `crank build` handed over an old module as new

Reproduction: `build-ships-stale-module`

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

## Still open

A file that only a build script reads is still judged by its time, as Cargo does.
