# Compiler options

A node's profile is flat: after [the cost of a delivery](delivery-cost.md) had been cut, no function of the host took more than a few percent.
So we tried what the compiler can do for all of them at once. `cargo xtask build` now uses thin link-time optimisation (LTO), one codegen unit
for each crate, and profile-guided optimisation (PGO). **That saves about a tenth of the CPU, and nearly all of the gain is PGO's.**

## Options

The figures are CPU for the same work, as a ratio to `cargo build --release`. The builds ran at the same time on a shared and overloaded
machine, so single ratios are rough, and every run is given. Markets were scaled down, and had 12 or 16 kernels unless the row says otherwise.

| Work | Thin LTO and one unit | The same with PGO |
|---|---|---|
| Saturated, clearing skew | 0.91, 0.96, 0.97, 1.03, 1.03 | 0.85, 0.85, 0.93 |
| 2,000 requests a second on 64 kernels | 0.92, 0.94, 1.01 | 0.86, 0.91, 0.92 |
| One hot actor | 0.96, 1.01, 1.06 | 0.84, 0.86, 0.91 |
| Replay | 0.89, 0.97, 1.01, 1.02 | 0.85, 0.87, 0.88, 0.97 |
| Busy firms that change, which is not in the training | | 0.85, 0.98 |
| Nine deliveries with Zipf skew, which are not together in the training | | 0.94, 1.00 |
| The size of `crank`, which was 63 MB | 49 MB | 53 MB |
| A cold build, which took about 4 minutes | 5 min 39 s | 7 min 27 s |

With PGO, the saturated cluster settled 1.05, 1.12 and 1.15 times as many trades. A restart after 1,000,000 deliveries took 1.35 and 1.73 s against
1.52 and 1.87 s, a wiped node took 1.36 and 1.45 s against 1.35 and 1.23 s, and memory did not differ. The guest's code is Cranelift's, so it gains nothing.

- **We expected more of LTO.** Alone it gains about 2%, which is within the noise. The kernel and the sandbox were already one unit each, and
  generic code is compiled in the crate that uses it. We did not measure PGO without it.
- **One unit** also keeps the counts valid for longer, since a private function's counts are filed under the name of its unit.
- **Fat LTO** was not measured. It links on one core, and thin LTO had gained too little to suggest that it would pay.
- **`panic = "abort"`** is not possible, since a kernel's panic is caught and halts only that replica.
- **`target-cpu=native`** was not tried, since one program is copied to many machines. Overflow checks stay on.

## How users get it

The counts are committed as `crates/cli/crank.profdata`, so a build needs no further tool. The file has 5.5 MB, or 1.2 MB compressed, which each renewal adds to
the git history. It holds symbol names and numbers, and no path.

`cargo xtask profile` renews it. That builds a `crank` that counts, runs `bench/train` on it, and merges the counts with the `llvm-profdata` of the compiler's
version of LLVM, from rustup or Debian. It took 9.5 minutes from cold on the shared machine, of which the training was 2.3. The training has five and nine deliveries,
three skews, light and saturated load, reads, TLS, five replicas, expiring keys, a flood, restarts, a wiped node, a replay and the Savina programs.

Functions that never ran are left out of the file, so the compiler treats them as usual. Branches that never ran in the others are taken to be rare.

`cargo build --release` does not use the counts, and neither do dev and test builds. Stable cargo cannot give a flag to one profile alone, so a flag in
`.cargo/config.toml` would reach them all. The build has a profile of its own, `optimised`, and xtask copies its programs to `target/release`.
`cargo xtask build --quick` makes the plain ones, which is better while one works and is what the demo and the chaos run use, since every change repeats the link-time optimisation.
A build prints a few warnings that a profile is "partially ignored". They concern counts alone.

## When the counts go stale

Stale counts lose speed and nothing else, and the build does not warn of it. Counts are matched by a function's symbol and the shape of its branches.

- A function that has changed loses its own counts.
- Cargo derives a crate's symbols from its version, features, profile, target, dependencies and compiler. A change to any of those loses the counts of that crate,
  and of every crate above it.
- So only x86-64 Linux with the same compiler gains from the committed file. Elsewhere, run `cargo xtask profile` first.
