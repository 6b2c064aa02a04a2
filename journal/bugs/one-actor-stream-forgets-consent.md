# A stream of one actor lost that actor's last events if they filled more than a page

**Fixed.** An independent check of [the fix for resumed streams](reconnect-loses-last-event.md) found it, and that fix caused it.

**Cause.** Such a stream notes every refusal. The second one dropped what was left of the destroyed actor's consent.

**Fix.** A refusal withdraws only a consent that still stands.

**Test.** `the_consent_of_an_actor_that_has_ended_outlasts_further_refusals`.

**Cost.** None.
