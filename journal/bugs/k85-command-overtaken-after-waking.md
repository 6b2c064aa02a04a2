# A new command can be refused as `overtaken` just after its node wakes

**No bug.** This is K85, which the fix of [another bug](fresh-command-called-overtaken.md) had left.

Bytes carry no date. A command that is read just after a freeze, on a connection from before it, may have been sent before the command that has since been confirmed elsewhere. To obey it would [undo the later one](late-command-undoes-later-one.md).
The refusal is true, since the command has had no effect, and the same command passes when it is sent again. `a_command_is_as_old_as_an_absence_only_if_it_can_have_waited_through_it` checks both sides of that line.
