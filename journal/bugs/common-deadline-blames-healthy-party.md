# A common deadline blamed a healthy party

- **Found by** an independent check of the limits.
- **It showed** when 40,000 transfers were short at one cut-off: most were refused as `Late`, and half named the payee.
- **Cause.** The last try had one second, which the tries' own queue used up.
- **Fix.** A last try ends early only if a party is paused or silent.
- **Test.** `restarts::a_party_that_answers_is_not_late_however_long_its_queue_is`.
- **Cost.** The refusal may come later than a second after the deadline.
