# A call in a transaction threw a failure, and its effect was committed

An independent check of the core found it. After another app's rollback, a reply lacked a field. The caller caught the failure and paid elsewhere, and both payments were committed.

A reply is decoded in the guest, after its callee has succeeded. In a transaction, one that does not fit now fails the handler at once in both SDKs, which drops the callee's changes too. That handler's own caller can catch it.
A workflow still gets an error, which does not claim to have left nothing. Modules that were built earlier keep the old behaviour.

`a_reply_that_does_not_fit_cannot_be_caught_since_its_callee_has_succeeded` shows it.
