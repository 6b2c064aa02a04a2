# A pause kept healthy requests on trial

- **Found by** an independent check of the new rules for waits, before any release had them.
- **It showed** as requests that got no early 202 and could not be cancelled, on an idle cluster.
- **Cause.** A paused actor's queue stays full with no load.
- **Fix.** Such a trial ends two seconds after the last transaction has been held up.
- **Test.** `later_hops::a_trial_because_of_a_pause_ends_once_no_more_requests_meet_that`.
- **Cost.** A few more are admitted for the paused actor after each lull.
