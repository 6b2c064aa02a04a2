# The console applied a call twice, or called it refused, after it had ended unknown

Reproduction: none but its test.

Found by an independent check of [client-says-refused-after-effect](client-says-refused-after-effect.md).

## How it showed

The form says that a call which ended unknown is applied once if it is sent again. After another method had been chosen in between, or the page reloaded, it was applied twice.

## Cause

The form kept its keys in a component that went with the method. It also dropped a key whenever a problem named a request, even one whose outcome
was unknown, and took a proxy's answer, which has no outcome, for a refusal. Its keys did not carry their age, and it showed a result that JSON cannot hold as `null`.

## Fix

A key is kept in the tab's storage from before its call leaves until the outcome is known (`api/call.ts`), and is a UUIDv7. A refusal after an
unknown attempt is unknown, as in [the clients](client-says-refused-after-effect.md). The form shows `result_cbor`.

## Test

"a call stays unknown, and keeps its key, whatever is done before it is sent again". It was seen to fail without the fix.

## Cost

The arguments of a call whose outcome is unknown stay in the tab's storage until it is closed.

## Independent check

The form was read for a reload, a second sending while the first is under way, a proxy's answer and an expired key. Nothing was found there. A key is kept by
address and arguments, so a user who signs in as another principal before sending again makes a new call (read).
