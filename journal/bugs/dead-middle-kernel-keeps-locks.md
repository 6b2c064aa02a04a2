# The end of a chain stayed locked while its middle was down

- **Found by** an independent check of the limits.
- **It showed** for the whole outage, though the root was well.
- **Cause.** A root's first call had no check, and the part at the end could hear of an abort only through the middle.
- **Fix.** Every root lets go once its callee's kernel is silent, and a part whose caller is silent asks its root.
- **Test.** `letting_go::the_end_of_a_chain_is_freed_whenever_its_middle_goes_down`.
- **Cost.** None.
