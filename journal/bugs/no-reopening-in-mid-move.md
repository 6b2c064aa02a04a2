# A kernel does not reopen after most of its disks were wiped in mid-move

**Open, with no test yet, and not diagnosed.** On `0a256747`:

    cargo xtask sim --seed 85012594 --trace

Three nodes are wiped while the members of both kernels are changing. Kernel 1 is vouched for and reopens, but then waits for kernel 0. That stays shut, and blames the disks of nodes 2 and 6,
though its voters 3, 4 and 7 all run. No answer is wrong. Whether the node or the simulator's operator is at fault is not known.
