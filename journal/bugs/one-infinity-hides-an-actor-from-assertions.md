# One infinity hid an actor from assertions

- **Found by** an independent check of closes and audits.
- **It showed** as `--assert` passing over an overdrawn actor, whose every field was null.
- **Cause.** A state with any part that JSON cannot hold was shown whole in hex. A map with pairs as keys did the same.
- **Fix.** Only the innermost such value is shown in hex.
- **Test.** `only_the_value_that_json_cannot_hold_is_shown_in_hex` in `json/src/tests.rs`.
- **Cost.** None.
