# An undo overtook a call that had waited for room

An independent check of the clients found it.

Beside 1,200 slow reads, 20 charges had to wait for room in their kernel, and then timed out. Each refund went first, and the charges stood.

Only a call that opened at once told the leader whose request it was, so the leader could not have that request's next calls wait. One that leaves the line now tells it too, at no cost. Undos themselves now [wait in the kernel](undo-by-another-actor-overtakes.md).

`a_call_that_has_waited_for_room_names_the_same_request_as_its_undo` shows it.
