# An event's data could command the terminal

**Fixed.** An independent check of the guards found that `crank events` and `crank feed` printed U+009B as it was, and all commands U+202E.

- **The cause.** JSON escapes only the first 32 control characters, and a change of direction is no control character.
- **The fix.** `printable` also escapes changes of direction and separators of lines, and an event's data goes through it. Output with `--json` is unchanged.
- **The test.** `a_name_can_neither_command_the_terminal_nor_turn_its_line_round`.
