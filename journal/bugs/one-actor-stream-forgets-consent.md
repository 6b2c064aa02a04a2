# A follower of one actor got a 403 in place of that actor's last events

**Fixed.** An independent check of [reconnect-loses-last-event](reconnect-loses-last-event.md) found it. It was a regression of that fix.

It took `/v1/events` with `type` and `id`, a guard that needs its state, and last events that filled more than one page.
Such a stream noted every refusal. So the second page erased the end that the first had given to the destroyed actor's consent.

`Readership` again notes only an answer that begins or ends a consent, as it always did for wider streams. That costs nothing.
The test is `a_destroyed_actors_consent_covers_every_page_of_its_last_events`.
