# What-if counted moved requests twice, or panicked

- **Found by** an independent check of the operator's tools.
- **It showed** with several jobs, a hot actor, and a workflow that slept across a checkpoint.
- **Cause.** A thread plays on beyond its leg until its own tasks have ended, and must begin nothing new there. It still tried the requests that had moved, and each was subtracted from those skipped.
- **Fix.** They are tried only while the candidate takes new work.
- **Test.** `what_if_counts_each_delivery_once_on_any_number_of_threads`.
