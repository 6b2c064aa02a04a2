# Packages

A trial as a new user found nothing to install but a checkout, and `cargo install` gave a `crank` with no console.

## One folder, three packages

`cargo xtask package` stages `bin/crank`, `share/crankworks` and the licences once. `tar`, hatchling and `npm pack` then pack that folder in parallel.
With the debug program (75 MB), that took 15 s, and each package was about 24 MB.

| Question | Chosen | Not chosen |
|---|---|---|
| The wheel | hatchling, and `wheel tags` with the glibc version that `readelf` finds. `auditwheel show` agreed with the tag | maturin runs cargo itself, and we want the same program in all three |
| The npm package | Its `bin` is the native program | A JavaScript launcher with a package for each platform. Publishing for a second platform will need that |
| The names | `crankworks-cli`, apart from the clients | One package for both makes every client download the server |
| Third-party notices | The licence files in each library's folder | cargo-about would have to be compiled in CI. It does better for the 15 of 331 libraries that ship no such file: we list only their licence and repository |

A wrong guess: hatchling's `bypass-selection` is meant for wheels with no modules, but it silently drops folders of shared data too. The install test found that.

The test first compiled a new Rust app with the unpacked program as well, and took 160 s of CPU in all. The tutorial's test already does such a build outside
the checkout, so this one only checks that the new app's SDK lies inside the app.

## The console under `cargo install`

| Option | Why not, or why |
|---|---|
| Commit the built console | It needs no Node.js, but puts minified output in every change to the console |
| Always build it in `build.rs` | Cargo caches a build script's result, so one failed download would leave the console out until `cargo clean` |
| **Use `console/dist` if xtask has built it, and else build a copy in `build.rs`** | `cargo xtask build` always mends a missing console |

## The commit in `crank --version`

The build script of the last crate asks Git, so a commit recompiles only that crate. `git archive` writes the commit into a file instead. The version does
not mark uncommitted changes, because the script would then have to run after every edit anywhere.
