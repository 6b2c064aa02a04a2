# A trial of the packages

An independent check used the manual alone, on one machine and with a few dozen trades. It says nothing of load or faults.

**As an operator,** it upgraded two clusters of `c45a34cd`, each with a split firm, keyed trades and a sleeping task. One was a `crank dev` folder, and
the other three nodes with TLS, tokens and a shared store. Old keys gave their first answers. Old receipts and signatures verified, and a forged receipt
did not. Traces crossed the upgrade, two closes balanced, and an old export was restored.

**As a developer,** it wrote payments that are affirmed, cancelled, queued and netted, in both languages, and tested each beside another app with a deploy in mid-test.
It added optional fields, and cancelled slow calls from `crank`, Python and TypeScript.

No answer was wrong.

| Stumble | Now |
|---|---|
| Clients must be upgraded first, but old nodes refused `crank call` for its `wait_ms` | The Rust client sends such a line again without it |
| The packages lacked the clients, the examples and the changelog, which has the upgrade's steps | They hold them, and a test follows the manual's links |
| `changes` and `deliveries` began at the upgrade, which only their last line showed | They say so first, also with `--json` |
| A look-up of an old key gave 410, and no way on | It names `crank trace --key`, which finds the call |
| A look-up of a running call printed only an id | It says that the call still runs |
| An auditor with an old export was told to convert it, which makes `--keys` fail | The error names `crank-format-5` too |
| A feed that was read from a time before the upgrade began at the upgrade, in silence | It gets 410 |
| Feeds begin at the upgrade; `crank events` omits events with recipients; `crank tasks` lists `#escrow` | The manual says so |

## Still awkward

- A key from just before an upgrade can be repeated, but not looked up. The index could begin with the keys that were converted.
- A handler's natural first line, `status = "open"`, makes it too late to cancel unless it has an undo. The refusal gives the rule, but not the handler or the change.
