# A read of a split actor showed an amount that it never had, once a client had read from a follower

Reproductions: `follower-read-passes-fence` and `other-actors-read-passes-fence`, with real nodes.

Found by an independent tester of the core.

## How it showed

One actor gave 100 to a concert's branch, and counted that. A client saw the count with `min_batch` at a follower, and only then took 100 at the home. Default reads showed 900, where the concert always had 1,000 or 1,100. There was no fault.

## Cause

A [fence](balance-never-had.md) held back only what left the leader. Its verdicts still opened the followers' gates. The steps of another actor's combined read passed the fence too, and so did that read's answer.

## Fix

A verdict reaches no further than the lowest fence, and a leader keeps no checkpoint beyond it, which a peer could load. The lifts of a combined read now wait behind the fences of others, and so does one more read of its home's kernel.
Two reads cannot wait for each other, since a lift removes its own fence first.

## Test

`stories::splits::a_follower_does_not_show_what_a_fence_hides` and `a_read_of_another_split_firm_does_not_show_what_a_fence_hides`. No test forces the case of the checkpoint.
Each of these tests was seen to fail without the fix.

## Cost

A follower's reads lag while a fence stands, for its lease at most. A combined read has one more step, beside its lifts, and may wait for another actor's fences. No message has changed.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. None of 2,758 reads of three split actors was wrong, through 25 kills and pauses.
