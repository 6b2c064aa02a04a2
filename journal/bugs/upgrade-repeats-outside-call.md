# After the restore of an export in format 5, a payment was made again under another key

## Cause

A call's key follows from its lineage, and so from each ancestor's place among its sender's messages. Across the upgrade that place can move in four ways:

- An undo has moved from the caller to the callee.
- A forward after an undo, or after a branch has asked its home, has another lineage.
- A caller no longer takes a change back itself, so its later messages move up.
- TypeScript sends a list inside `Promise.all` in another order, with no edit to the app.

The same holds for a cluster that the old program had restored or reopened, and that is then upgraded.

## Options

| Option | Verdict |
|---|---|
| Give each the key that format 5 gave it | It works for forwards. The others would take the old module's run, which is what was lost |
| Withhold only undos and such forwards | This was the first plan. It misses the last two ways |
| Fail the call | A task that is half done cannot be run again, and its failure sends undos that are in as much doubt |
| Withhold until some time after the restore | A chain of sleeps runs late by the outage, and by any pause. No time is safe |
| **Withhold every call that may be a repeat, until an operator sends or answers it** | One rule. It also asks about calls whose key would have been the same |

## Fix

The conversion notes that a kernel's past has lost batches. Such a kernel withholds each call that `may_be_repeat`, unless it only reads or has its own key (`kernel/src/recovery/withheld_calls.rs`).
A timer from before the restore stays in doubt for ever, so an operator can also end the withholding. A UUIDv7 from before an old vouch bears no mark, so it is `key_expired` unless it is known.

Reading the forward's rule showed a bug within a format too. It counted the escrow's messages, though a branch may ask its home in one future and not in another. It no longer does.

## Test

`format_upgrade::lost_calls` has the real old program pay after the cut. The kernel's `withheld_calls` has each remedy.
`a_forward_has_the_same_lineage_whether_or_not_its_branch_has_asked_the_home` has the last bug.

## Cost

An operator must look at each such call, or end the withholding on each kernel. Until then, a later restore of that cluster withholds its calls too.
