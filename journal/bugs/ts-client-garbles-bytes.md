# The TypeScript client sent a `Buffer` as an object

Reproduction: none but its test.

Who found it is not recorded.

## How it showed

A `Uint8Array` was sent as a list of numbers, but a `Buffer`, which is one, as `{"type":"Buffer","data":[..]}`. An `ArrayBuffer` or a `DataView` was sent as `{}`, so a method that takes any value lost the bytes.

## Cause

`JSON.stringify` calls a value's `toJSON` before it shows the value to the client.

## Fix

The client looks at the value as it was given. It refuses the other two, as it does a `Map`.

## Test

"bytes are sent as a list, and are never left out". It was seen to fail without the fix.

## Cost

None.

## Independent check

A `Blob`, a `SharedArrayBuffer`, a promise, an iterator and another realm's `Map` were still sent as `{}`, and an invalid date as `null`. Other typed arrays, and another realm's bytes, were sent as objects.
Every typed array is now a list, and any built-in object that JSON would have empty is refused before it is sent. The test "nothing that JSON cannot see into is sent empty" was seen to fail without that.

A second check read the new refusals. They spare plain objects, the app's own classes, objects with no prototype and whatever has a `toJSON`.
