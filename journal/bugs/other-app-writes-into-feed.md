# An app could put events into another app's feeds

**Fixed.** It was shown by an independent check of the guards. A shop put `settled` into a firm's feed.

- **The cause.** `emit_to` checked no app.
- **The fix.** Under rules 3 that is a violation.
- **The test.** `an_event_cannot_go_into_the_feed_of_another_apps_actor`.
- **The cost.** Such an app must call a granted method instead.
