# The refusal of a repair denied a payment that was listed as `this may stand`

**Fixed.** An independent check of the fix of [K30](k30-large-loss-is-listed-in-bulk.md) found it.

`may_repeat` names what lost batches sent for the request, but looked only at what the receivers list. It said that nothing was listed, so the operator consented and paid twice.
It now names the calls that the sender's kernel lists too. Their receiver has forgotten them, so a repair that is consented to does make them again.

`a_call_that_is_too_old_to_be_kept_is_listed_by_itself` demands that.
