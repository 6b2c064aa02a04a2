# A late install dropped the module that waited for its release

Reproduction: `late-install-drops-next-module`

Found by the review of `72f2b53`.

## How it showed

In seed 77003621 a kernel refused an `Activate` for a module that it had installed.

## Cause

A module that waits for its release is dropped an hour after the app's next deploy, and a late copy of any install counted as such a deploy.

## Fix

Only a release counts (`kernel/src/apps.rs`). Installs are also [dated](late-command-undoes-later-one.md), like every command.

## Test

`kernel/upgrades::a_late_copy_of_an_install_drops_no_other_module`. It failed without the fix.

## Cost

Results: a module that is never released is kept until an hour after the app's next release, however many others are installed.

## Independent check

With an install counted as a deploy again, the test failed with the refusal of the seed. Nothing else was found by reading.
