# Pausing a hot actor shut its partners

- **Found by** an independent check of the limits.
- **It showed** for the accounts whose requests had moved to it.
- **Cause.** The replies for a moved request went to the side vat of a side vat, which is the paused vat.
- **Fix.** They go to the side vat.
- **Test.** `letting_go::the_partners_of_a_hot_actor_are_freed_whenever_it_is_paused`.
- **Cost.** None.
