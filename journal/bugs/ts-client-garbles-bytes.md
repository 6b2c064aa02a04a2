# The TypeScript client sent a `Buffer` as an object

Reproduction: none but its test.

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
