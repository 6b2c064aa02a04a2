# Starved nodes of a secure cluster did not meet again after restarts

**Fixed in part.** This is K54, which three full checks of the promises showed at a load of 200 to 400. Starved nodes [now meet](#what-has-helped), but those behind a slow proxy were not tried again. It costs time, and gives no wrong answer.

## How it shows

| Secure nodes | All passed `/readyz` after |
|---|---|
| Seven on one core, killed and restarted | 11 s |
| The same, beside 25 and 100 busy loops on that core | 22 s and 107 s |
| Eighty on four busy cores, at their founding | Between five and nine minutes |
| Five behind one proxy that takes 0.3 s for each connection, in turn | Not in two minutes, with 3,284 dead connections queued |

## Cause

A handshake that runs out of time has cost both ends their work, and is begun again at once. The eighty nodes spent four fifths of their CPU on the threads for greetings and peers. A node also calls each seed that it lacks nearly three times a second, without waiting for earlier calls.

## What was tried

An address that had left a handshake unanswered was called by one caller at a time, with a limit that doubled up to 12 s, at both ends. Side by side with the unchanged program, the eighty nodes logged 30% fewer timeouts. But neither cluster had a ready node after 270 s,
and a link that swallows a call would have healed up to 12 s later. So it was taken out.

The calls on seeds were left alone. They are what keeps [wiped seeds from founding a second cluster](wiped-seeds-found-anew.md), and those listen for only three seconds. To pace them needs a longer wait at every founding.

An earlier cause is fixed: [rounds of questions](k66-slow-links-make-no-token.md) ended after 1.2 s however slow the answers were.

## What has helped

Handshakes used P-384 by mistake, and every question to a witness had one of its own. [Both are mended](../returns-and-starts.md), with most other calls of a start.
160 secure nodes with a tenth of a core each settled nothing for 30 s after a restart, and now have leaders after 2 s.

The calls on seeds are as they were, and alone exceed what the slow proxy lets through.

The fault `restart_behind_slow_dials` of the promises' check is expected to fail.
