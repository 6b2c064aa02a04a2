# Clients in Python and TypeScript

A client can spoil the cluster's promise in two ways: by changing a call between attempts, so that it takes effect twice, or by
saying `refused` of a call that was saved. Their speed is in [what a request costs at the edges](cost-at-the-edges.md). Options that were not chosen were reasoned about, not built.

## Written, not generated

A generator would make a function for each route of `/openapi.json`, and none of what matters: the key, the count of attempts, the cursor.
Binding the Rust client would share its routing, at the price of a native build for every platform. Each client is instead a few hundred
lines, in files with the same names.

## One place decides

`Effort` sees every attempt of one request, and alone makes the error. An attempt counts as unsent only if it failed before its connection was
up. All else that is not a node's own verdict is `unknown`: a reset, a body cut short, a proxy's 502. A poll begins as "may be saved", since
its 401 or 404 speaks of the poll.

The first TypeScript version took a socket for connected once it had *read* anything. A pooled socket can be connected and unused, and a call
lost on it would have been `refused`. That was found by reading, and the question is now the other way round: is it still connecting?

## What libraries do to a request

- URL parsers take an id of `..` for a step up, and `fetch` does so even if it is written `%2E%2E`. It also cannot be given an authority, or say
  whether a request left. So TypeScript uses `node:https`, and gives up browsers, which a node refuses from other origins anyway.
- A key goes in a header alone and in JSON in a batch, and must be the same key in both. Node writes headers as Latin-1, and servers trim them. So
  keys go as UTF-8 bytes, and one with a space at an end is an error. The tests send a key that is not ASCII both ways.
- httpx, which the Python client first used, has an `iter_lines` that also cuts at U+2028, which JSON may hold bare. Streams are cut as bytes.

## Integers in JavaScript

All integers as `bigint` would make `count + 1` throw, and the schema is not at hand to say which are 64 bits wide. So an integer is a `number`
where that is exact and a `bigint` beyond; `Integer` names the union, and the compiler makes its user convert. Node 20's `JSON.parse` does not show a
number's digits, so large ones pass through it as marked strings; text with no run of 16 digits skips that. A `number` beyond 2⁵³ may have been
rounded before the client saw it. It is sent with an exponent, so an integer field refuses it and a float field still takes it.

## One node at a time

The Rust client finds each actor's leader, which saves a hop. These stay with one node, chosen at random, until it lets them down. Taking turns would
spread one client's load, but send a share of its requests into every paused node.

Batches are bounded POSTs and not one open stream, because Python's HTTP clients read nothing until they have written everything, and a node stops reading
while answers go unread. So a body is at most 64 KiB in Python.

## The tests

Kills show that failover works, but cannot be aimed between two bytes. So each client also runs against a scripted stand-in, which hangs up after
reading a call, or in the middle of a line or a frame. On the real cluster each call adds one and returns the count, and then sleeps, so that a
kill finds most calls saved and unanswered; the counts must be exactly 1 to N.

They can fail: a Python client that took a new key for each attempt left gaps in those counts, and a TypeScript one that did not move its
cursor heard events twice.
