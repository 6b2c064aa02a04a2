# The names in an event's copies cost no fuel

**Fixed.** An independent check of the guards saw one crank of 10,000 events, each for 16 long ids, take 850 MiB.

- **The cause.** Each recipient's feed stores the whole event, with all recipients' names. Fuel counted only the copies of its data.
- **The fix.** Under rules 3 it counts the names too, so a crank's copies have at most about 60 MB.
- **The test.** `kernel/bad_input::each_feeds_copy_of_an_event_is_paid_for_with_its_names`.
- **The cost.** Some hundred units for an event with two recipients.
