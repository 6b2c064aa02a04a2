# A principal with 76 open feeds could open no more, and hardly call

**Fixed.** Two independent checks of the clients found it. The manual allows 256 connections, and named no limit on streams.

- **The cause.** Each stream of events held 65 of its principal's places, as a request of a megabyte does. That dates from before its unread bytes were counted.
- **The fix.** It holds 14, so a stream on each connection still leaves room for calls. The manual names that figure.
- **The test.** `a_principal_can_follow_a_stream_on_nearly_each_of_its_connections_and_still_call`. Without the fix, it got 62 streams of 250.
- **The client.** The Rust client called a node silent that had refused its stream with 429. It now reports that refusal: `a_node_that_has_no_room_for_a_stream_is_not_called_silent`.
- **The cost.** `/v1/events` asks 14 guards at once, and not 64.
