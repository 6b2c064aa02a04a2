# A retired method still ran for new calls from another app

**Fixed.** An independent check of apps found it.

## How it showed

`ledger` retired a method that it had granted to `shop`, or rolled back the version that added it. Clients got 404, but every new call from `shop` moved money on the old code.

## Cause

A method that the active module lacked was sought in every kept release, whichever module the message was written for.

## Fix

Replaced code runs a message only if the module that it was written for has the method (`apps/replaced.rs`). Another app's message is written for the module that is active when it is sent. The same closes a type that was rolled back.

## Test

`replaced_code::another_app_reaches_a_retired_method_only_with_calls_that_were_under_way`, which also requires the old behaviour under rules 2.

## Cost

It needs rules 3.
