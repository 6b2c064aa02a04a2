# Go and Java altered a few more values

**Fixed.** These were leads of two independent checks of the clients.

| What showed | The fix | The test |
|---|---|---|
| Go read 1e-60 as a `float32` of zero, and Java the text "200" as the byte -56 | Both fail | `TestAValueIsDecodedExactlyOrNotAtAll`, `Decoding.java` |
| Go escaped `<` and Java emoji, so arguments of 300 KB were too large | They are sent as they are | `TestTextIsSentNoLargerThanItIs`, `Sites.java` |
| In Java, the longest timeout overflowed, and ended a call at once | It is capped | `Sites.java` |
