# `cargo xtask build` crashed the compiler

A rename in `769cfb62` also replaced a name inside the binary file `crank.profdata`. The file grew by six bytes, its offsets were wrong, and LLVM
died with SIGSEGV. CI makes no optimised build, so it did not notice.

The file is restored. `the_compiler_can_use_the_committed_counts` compiles 5,000 empty functions with it, in a second, and fails on the damaged file.
An empty crate was tried first, and compiled without complaint: LLVM reads only the entries that it looks up.
