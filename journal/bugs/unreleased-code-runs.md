# Code whose deploy was refused ran

Reproduction: `unreleased-code-runs`

Found by the review of `72f2b53`.

## How it showed

An app's first deploy was cut short before its release. Calls from another app then ran its module, and left state that the mended version could not read.

## Cause

An app's first release is not announced, so a message can reach a kernel before the release does. For that reason a kernel ran any message on an installed module of an app that had no release.

## Fix

Each message [names the module that it was written for](rollback-half-applies-trade.md), which only a kernel that has released it can do. A module with no release runs those messages and no others.
To announce first releases was rejected, since it would put a frame on every pair of kernels of a new cluster.

## Test

`upgrades::a_module_that_no_kernel_has_released_runs_nothing` failed without the fix. `a_message_that_comes_before_its_apps_first_release_runs_on_its_senders_module` guards what must still work.

## Cost

During an app's first deploy, another app's call from a kernel that has not yet heard of the release fails cleanly if it goes to another such kernel.

## Independent check

A module that was never released still had an effect: it fixed its types' app and vats for good, so a mended version could be refused. That was reproduced. Only a release claims a type now
(`in_flight::a_module_that_was_never_released_does_not_bind_the_next`, which failed first). So a deploy that is stopped before its release has had no effect, and says 503 `refused` again, as the reproduction expects.
