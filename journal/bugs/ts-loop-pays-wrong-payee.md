# In a TypeScript actor, a closure sees the next round's variables if its round of a loop ends with `continue` or a caught exception

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-loop-pays-wrong-payee.py) is expected to fail.

In a TypeScript actor, a closure sees the next round's variables if its round of a loop ends with `continue` or a caught exception. A payroll pays the wrong people, with 200.

1. `for (let i = ..) { if (abroad) { jobs.push(rate.then(() => pay(wages[i]))); continue; } .. }`: Ada is owed 100 and Bob 7. Ada gets 0 and Bob 14.
2. `for (const wage of wages) try { const { to } = wage; jobs.push(.. to ..); ensure(..) } catch {}`: the same, though `to` is a `const`.

All replicas agree, so nothing halts, and a replay confirms it. Node.js runs both loops rightly. Any npm package in the module is open to it too.
The controls write `else` in place of `continue`, and throw nothing.

Promises: N62, N63 (an actor and its packages run as the language says), and so B3 and B6 for the app: a payment is lost and another is made twice.
Takes: nothing but plain use.
Cause: the engine that crates/typescript/tools/package.json pins, quickjs-wasi 3.11.1. By its behaviour, a `continue` jumps past the `close_loc` that gives
each round of a `for (let ..)` its own variable (`js_parse_statement_or_decl`), and an exception closes no variable of the blocks that it leaves.
crates/typescript/compiler/bundle.mjs passes such loops on as they are. No test compares the engine with another.
