# Yesterday's cursor expires on a feed that has long been quiet

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/quiet-feed-cursor-expires.py) is expected to fail.

A firm polls its feed every day, and keeps the cursor that it is given. After a quiet month it gets the final 410 `cursor_expired`,
for the cursor that it was given the day before. It has missed nothing, but is told that it has, and cannot go on to the next event.

Promises: D137 (a cursor resumes a feed), N120 and D138 (only a cursor that is too old gets 410), and "an `id:` without data moves your cursor".
Takes: no fault. A feed with no event for `--feed-days`, one kernel that logs nothing meanwhile, and another that works.
All nodes' clocks are moved on together, a day at a time, to let the month pass.
Cause: crates/index/src/merge.rs. `advance` moves a cursor only as far as the idlest kernel has come, and `awaited` has that kernel log
a tick only for an event of this feed. So `Listener::mark_progress` ("or else the cursor of a quiet feed would grow old, and expire")
hands out the same old place for ever, while the busy kernel's index expires up to its own time.
Control: the other kernel gets one call a day too.
