# A repeat's 403, 404 or 422 hid a charge

**Fixed.** An independent check of the API found it. The cause and the fix are those of [lapsed-credential-hides-a-charge](lapsed-credential-hides-a-charge.md). The test is `no_refusal_that_may_precede_a_look_at_the_key_hides_a_lost_answer`.
