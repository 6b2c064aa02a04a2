# On a full disk, `crank token new > crank.token`, `crank call --json >> answers.ndjson`, `crank history export --json > report.json` and `crank incidents list > open.txt` write nothing, say nothing of it, and exit with 0

**Fixed.** Found by an independent check of what users do.

## How it showed

On a full disk, `crank token new > FILE` wrote nothing and exited with 0.

## Cause

Every error of a write was dropped, where only a reader that has gone was meant.

## Fix

Any other error makes the command exit with 1 once it has done its work. The message says that it has run.

## Test

`a_command_fails_if_its_output_is_lost_but_not_if_its_reader_has_gone`.
