# `response.json()` runs out of fuel on 150 KB

**Fixed in part.** An independent check of the clients found it.

A TypeScript actor posts to a server, whose answer is 150 KB of ordinary JSON. `response.json()` runs out of fuel, which cannot be caught, and the request stalls.
`JSON.parse(response.text)` reads the same answer.
Promise: N219 (a call to another server may have 256 KiB each way).
Takes: plain use.
Cause: crates/typescript/sdk/fetch.ts, `FetchResponse.json`, runs a regular expression with a callback over every string and number, even if no number is large.

## Fix

The engine's regular expressions take about 700 fuel a character, so any search of 256 KiB is too dear. `json()` now samples every 16th character for a long run of digits. With none it is `JSON.parse`, and otherwise it has a reviver, which is given each number's source.

## Test

`the_longest_response_can_be_read_as_json` in `crates/typescript/tests/typescript/stores.rs`.

## Cost

The reviver takes about 14,000 fuel a value. So an answer that has both 16 digits in a row and over some 25,000 values still runs out of fuel.
