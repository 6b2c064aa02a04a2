# Go and Java give values that are not the actor's

**Fixed.** An independent check of the sinks and clients found it. Go's `Decode` into a used variable keeps the last event's text and map keys. Java reads 1e300 as an infinite float, and the map key 200 as the byte -56.

- **The cause.** `exact.go` does not clear its target. `ExactParser` checks only integers, and no keys.

- **The fix.** Go decodes into a new value, and then replaces its target. Java checks the range of every number, and reads keys as it does values.
- **The tests** are `TestNothingOfAnEarlierValueIsKept` and `Decoding.java`.
