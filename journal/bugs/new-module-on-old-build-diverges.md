# A module of the new SDKs computes one thing on 96095e44 and another on a later build

**Fixed.** The check of the promises found it.

96095e44 deploys such a module, and failed each of its undos as a malformed question. A later build answered that ask under rules 2 as well. So that history did not replay, and replicas halted in a rolling upgrade.

**Fix.** Before rules 3 every later ask is malformed, as it was. The SDKs put one only if the host has answered a probe, which is an old ask in an unusual spelling, so that every build takes it at the same price.
Otherwise they register a plain undo. So a rebuilt app runs on every build, with the old bugs of idle steps until the switch.

**Test.** `an_ask_of_rules_3_is_malformed_before_them_and_no_sdk_puts_it`. It was written with the fix. The reproduction, with the real 96095e44, showed the bug.

**Cost.** One more ask for each step that has an undo.
