# A call that a proxy had repeated was reported as refused

**Fixed.** It was shown by an independent check of the clients. It had taken effect at the first node.

- **The cause.** A refusal speaks only for the copy that its node got.
- **The fix.** Errors and batches carry a `Connection` option, which proxies remove. Without it, a 429 or 503 counts as `unknown`.
- **The test.** The table in `client_cases.rs`, which the three clients and the command line all run.
- **The cost.** More outcomes are `unknown` behind a proxy. A proxy that passes the option on, against RFC 9110, is not noticed. [Other refusals](proxy-retry-at-waiting-node.md) followed.
