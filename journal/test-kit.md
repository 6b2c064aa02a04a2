# The test kit

## The problem

The simulator could already run another app, through `Workload`. But using that meant depending on `crank-sim`, which is not
published and brings wasmtime, Raft and minutes of compiling with it, and it was no use from TypeScript. Its clients are also
wrong for the job. They walk away, reuse keys and poll, which tests us. An author would have to reason about calls that may or may
not have happened before they could assert anything.

Figures below are from debug builds on a machine at load 100 to 240, so they are CPU times and rough.

## Where the test runs

Only the last was built.

| Option | Why not |
|---|---|
| Link the simulator into the test | The compile time, and Rust only |
| Run the actors natively against a mock host | Fast, but it is not the kernel: no fuel, undo, lanes or tasks as bytes, and a second implementation to keep true |
| Compile the test to WebAssembly, and run it inside `crank` | No process to start, but no `cargo test`, debugger or ordinary libraries |
| Send `crank` a list of calls, and get their outcomes back | Simplest, but no call can depend on an answer, and nothing can be read midway |
| **The test is a program that directs `crank simulate` over a pipe** | |

The protocol is in `crates/test-kit/src/protocol.rs`. Its core is two lines: start an errand, and wait for whichever ends next.
Simulated time moves only during a wait, so a seed is one run however the two processes are scheduled. That serves two styles with no
threads in either. Rust blocks on a `Pending`. TypeScript uses real promises, and asks for the next ending only when none of them can
go on. `crank` chooses the seeds and words the report, so the whole TypeScript side is one short file.

Seeds of one test run one after another. A socket with a thread for each was considered, but a hundred seeds of the auction take
4.3 s, of which the first, with compiling the module, takes 0.8 s, and Cargo runs tests side by side already.

## What a seed does to an app

No fault can show through to an actor except as lateness and order. So the seed draws those on purpose:

- Calls that are started together set out within a spread of 0.1 ms to 500 ms, drawn for each seed on a log scale. A race needs
  two calls within one round trip, and a timeout needs them far apart.
- The first call waits for up to three election timeouts of storm. A test of ten calls is otherwise over before the first fault.
- Storms alternate with calms, which double while nothing ends, so that every call gets its answer.
- A quarter of the seeds have no faults, since their stories are shorter.

The platform's judge stays on. If it objects, the report says that the bug is ours.

## Does it find anything?

| Bug | Found |
|---|---|
| The auction checks a bid, awaits the wallet, and accepts it without looking again | By 12 of the first 100 seeds |
| A counter hands its count over, and zeroes it after the await (`docs/guide/testing.md`) | Within the default 100, in both languages |
| The saga's shipment has the wrong undo (planted by hand, and not kept) | By seed 5 |

The right auction passes 2,000 seeds of each of its tests, and the saga 500. Those runs found no bug in the platform, though storms
that return after a calm were new to it.

## What was wrong at first

- **The story was cut to 60 lines**, and the auction's decisive delivery was the first line to survive. It also spent a line on
  each fault and printed whole structs twice for one changed field. It is now 200 lines, with faults merged and only the fields that
  changed. Nothing shrinks a failing run, which would be the real cure.
- **Node's own test runner** printed each story twice, in brackets that ended up in the command to repeat it. Twelve lines replaced it.
- **Starting an errand ran the simulator**, for the lead-in above. Once the test could also play servers, that would have let a fetch arrive
  when the test was not listening. Errands are now queued until the test waits.

## Several apps, deploys, events and cancels

Each is one more errand, so each language's side grew by a few lines.

- A test names an app by a path, and `crank simulate` builds it once. A list in the project's manifest would have needed two formats, and could not say when to deploy.
- Kernels switch one after another, through the faults, so messages cross between versions.
- Events come from running the true logs again, as the story does. Each reading costs a replay, which a test of thousands of calls would feel.
- A cancel learns the request's id by repeating the call until it is saved.

## What is left

Idle time is not skipped: every heartbeat is simulated, and an hour's sleep costs 5.5 s a seed. Jumping all clocks while the cluster is
quiet would make timers of days testable. It was not tried, because the judge's checks on time would have to follow the jump.
