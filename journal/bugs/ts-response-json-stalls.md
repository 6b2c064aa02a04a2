# `response.json()` runs out of fuel on 150 KB

**Fixed.** An independent check of the clients found it.

A TypeScript actor posts to a server, whose answer is 150 KB of ordinary JSON. `response.json()` runs out of fuel, which cannot be caught, and the request stalls.
`JSON.parse(response.text)` reads the same answer.
Promise: N219 (a call to another server may have 256 KiB each way).
Takes: plain use.
Cause: crates/typescript/sdk/fetch.ts, `FetchResponse.json`, runs a regular expression with a callback over every string and number, even if no number is large.

## Fix

`json()` is `JSON.parse`. The glue then finds the path to each long integer in the text, and only those values are replaced (`sdk/runtime/json.ts`). The dearest 255 KiB that were tried take 320,000,000 fuel.

Two other ways ran out of fuel. A reviver takes 14,000 fuel a value. Marking the integers in the text and seeking the marks in the result failed on 87,000 empty arrays, and on 15,000 long integers.

## Test

In `crates/typescript/tests/typescript/stores.rs`: `the_longest_response_can_be_read_as_json`, `a_long_integer_is_found_among_the_most_values_that_a_response_can_have` and `only_the_long_integers_of_a_response_are_read_otherwise_than_by_json_parse`.
