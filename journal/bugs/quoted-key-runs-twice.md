# A key in quotes runs again if it comes by another route

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/quoted-key-runs-twice.py) is expected to fail.

A call is made with the key `"order-17"`, in its double quotes, as the guide allows. The very same text as the key of a /v1/batch line, of `crank call --key` or of
the Python client's `call` runs it a second time. A look-up of that text says that no such call was ever admitted.
Promise: N10 (a key in double quotes is the same key as without them), D6, D16 (a line gets the answer that it would have got alone), D136.
Takes: plain use: a key that is stored with its quotes, as a JSON tool or the IETF's form of the header writes it, and is then sent by a second route.
Cause: crates/server/src/http/key.rs. Only `key_in` takes the quotes off. stream.rs `parse` and lookup.rs `look_up` use `key_of`, and both the Python and the TypeScript client add
a second pair of quotes so that the first stays. docs/guide/http.md says of all keys: "1 to 255 bytes, optionally in double quotes".
