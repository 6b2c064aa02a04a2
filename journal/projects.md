# Projects: from nothing to a `curl`

## The problem

Three commands, from any folder, with SDKs that are not published. And a module's hash must not depend on who built it, or an
auditor cannot match a history to its source.

## Where the SDK lives

`crank` carries the source of both SDKs. Only the last of these was built; the others were reasoned about.

| Option | Against it |
|---|---|
| A path or Git dependency on this repository | The user may have only the binary |
| Unpacked once, in the user's cache folder | Cargo mixes a path dependency's location into its symbols unless it lies within the workspace, so the hash would depend on the user's name |
| Copied in by `crank new`, and committed | Thousands of lines that are not the user's, and an SDK that falls behind the nodes' interface unseen |
| **Laid in `.crankworks/` at every build, and ignored by Git** | A fresh clone needs one `crank build` before an editor understands it. The hash depends on the version of `crank` |

A new Rust project starts with this repository's `Cargo.lock`, which Cargo cuts down to 305 lines at the first build. Otherwise
two people who ran `crank new` a week apart would get different versions of serde, neither of them tested with the SDK. A first
build took 15 s, and 39 s of CPU time, on a busy machine.

The tutorial's test builds each language's app in two folders, one with a space in its name, and compares the hash with the
module that is deployed. It does not vary the machine or the user.

## Reload

It is a deploy, and nothing else: no second path that keeps or drops state in its own way, and a history made while developing
replays like any other. The price is that a change to the state's shape needs a migration even on a toy, or a fresh `.crank`;
the refusal says both.

Changes are found by looking at sizes and times every 150 ms, and a build starts once two looks agree. The `notify` crate was not
tried: a project has tens of files, and looking works on every file system.

A save in Rust took 22 to 45 s, since a release is optimised as one unit with all its libraries. A save now builds a *draft*: incremental, in 256 units, without that step.
It goes to `target/drafts`, so that nobody ships it. Its hash is not reproducible, and it uses more fuel. It also keeps the code that describes it, since linking its archive again failed.
On a machine with a load of 70, Cargo took 2.3 s for the tutorial's new source. A larger app, and the time until the deploy ends, were not measured.

## Mistakes in Rust

- The system clock compiles for WebAssembly, and panics when read. The panic's words are in the module only if the linker found
  a way to them, so `crank build` looks for them. It warns and does not refuse, since a library may have a path that the app
  never takes. The SDK's own panic hook had those words too, to recognise them; it now has only the first three.
- For a borrow that leaves `ctx.with`, rustc says "lifetime may not live long enough", and suggests `*&mut`. No attribute can
  change a borrow error, so `crank build` adds its own advice when it sees those words.
