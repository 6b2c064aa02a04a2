# `response.json()` runs out of fuel on 150 KB

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/ts-response-json-stalls.py) is expected to fail.

A TypeScript actor posts to a server, whose answer is 150 KB of ordinary JSON. `response.json()` runs out of fuel, which cannot be caught, and the request stalls.
`JSON.parse(response.text)` reads the same answer.
Promise: N219 (a call to another server may have 256 KiB each way).
Takes: plain use.
Cause: crates/typescript/sdk/fetch.ts, `FetchResponse.json`, runs a regular expression with a callback over every string and number, even if no number is large.
