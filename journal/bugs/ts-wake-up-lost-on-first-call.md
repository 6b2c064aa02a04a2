# A TypeScript wait sleeps on in an actor's first call

**Fixed.** An independent check of the fix of [ts-wake-up-is-lost](ts-wake-up-is-lost.md) found it, and that file has its cause and fix. The test is `a_condition_holds_once_its_own_handler_has_changed_a_field_back`.
