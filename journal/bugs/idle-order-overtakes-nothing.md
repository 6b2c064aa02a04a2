# An order that changed nothing was undone by an earlier one

Reproduction: `levers::an_order_that_changed_nothing_overtakes_an_earlier_one`

Found by an independent check of [late-command-undoes-later-one](late-command-undoes-later-one.md).

## How it showed

An order about the cluster map was held up. The operator then ordered that things stay as they were, and got 200. The first order took effect after that.

Likewise, an order that found nothing to change did not spend its key, so its repeat undid a later order. And the repeat of an order that had been
obeyed was `refused` if the map no longer allowed it.

## Cause

The server worked an order out from the map first, and went to the control kernel, which has the keys and the logbook, only if something changed.

## Fix

Every order also writes an empty note for each thing that it is about (`control/src/order.rs`), so it is always logged. Before an order is
refused as a conflict, the control kernel is asked whether its key is spent (`server/src/cluster/control/mod.rs`).

## Test

That test, `levers::an_order_that_changed_nothing_has_spent_its_key` and `levers::a_repeat_of_an_order_is_done_although_it_could_not_be_given_now`.
All three failed without the fix.

## Cost

Every order raises the map's version. The map has up to one empty note for each node and kernel. A refused order takes one more batch of the control kernel.

## Independent check

By reading only: every kind of order names a subject, and a resize of all kernels names each. The key is looked up before the date, so an order that is tried again is not overtaken by itself. Nothing was found.
