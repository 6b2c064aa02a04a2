# An entry that took over two seconds to cross a link stopped its kernel

Reproduction: `slow-link-stops-kernel`

Found by the review of `72f2b53`.

## How it showed

With one node of three down and a link of 2 Mbit/s between the others, one deploy stopped the kernel for good.

## Cause

A follower drops a message that is over two seconds late, since its sender may have been suspended. This entry was late every time that it was sent.
Besides, heartbeats waited behind it, so the leader resigned each time, and the door logged the module anew under the next.

## Fix

A late entry is kept (`node/src/replica/latecomers.rs`). Every message now carries its sender's steady clock. When a timely one follows, that shows whether the sender had counted all the time in between,
and so had not slept. Only then is the entry heeded. A sleeper's is dropped as before, with the same tolerance.

The server also reports a frame that is slowly arriving. The follower then tells its leader that it is still there, and a leader counts such a frame as word from a follower. Followers still stand for election,
so a leader whose own links are slow is replaced as soon as before. A door waits longer before it sends a module again.

## Test

`slow_links::an_entry_that_takes_seconds_to_cross_a_link_is_saved` and `slow_links::a_module_is_installed_over_a_slow_link_and_the_leader_stays`, for which the simulator's network has learned a limit on bandwidth.
Both failed with the fix taken out. `clock::tests` tell a slow message from a sleeper's, `peer::tests` see the report, and the story `suspended_leader` is unchanged.

## Cost

Peer protocol: two more numbers in each message within a group, and `Speech::StillListening`. A replica may keep 32 late appends. A module's forward that is lost unnoticed is sent again after up to 13 s.
While an entry crosses, its kernel commits nothing else. If that takes over eight election timeouts the leader still steps down, and the operation may end as `unknown`; the kernel then goes on.

## Independent check

`slow_links::a_sleeper_behind_a_slow_link_is_not_excused_by_it` wakes a leader after a minute and gives it a call, with delays of up to 6 s in either direction or both. No batch with the sleeper's time was committed.
