# The Python and TypeScript clients repeated a call at once after a full node's timeout

Reproduction: none but its tests.

Who found it is not recorded.

## How it showed

Against a stand-in that answers 504 `timeout` at once, they sent the call again after 4 to 8 ms, where the Rust client waits 200 ms or more.

## Cause

Since [a full door makes room](healthy-kernel-refuses-all.md) by an early timeout, that answer means overload. Only the Rust client had been told.

## Fix

Both pause after it as they do after a 429.

## Test

"A timeout is followed by as long a pause as overload is", in each client's tests of attempts. Both were seen to fail without the fix.

## Cost

After a timeout at its usual time, the next attempt is up to 0.4 s later.

## Independent check

The change and its tests were read. A longer pause changes no outcome: when it does not fit in the time, the call ends as it would at its deadline.
