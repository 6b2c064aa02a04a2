# An undo took back a credit that was lost

**Fixed in part.** Found by an independent check of the core.

## How it showed

A request transferred 5 and waited. A forced recovery of the payee's kernel lost the credit. The request then failed, its undo took 5 of the payee's own cash, and its client was told `failed`.

## Cause

The payer's kernel listed the lost message, but nothing stopped the undo that its reply had brought.

## Fix

A reopened kernel notes the requests whose messages only its lost batches took in, and those whose work it gives up. It refuses their undos, so the failed task stalls and lists them. An operator's retry gets through, and so does the release of a hold.
To mark the waiting task instead would miss an undo that has been handed to a third kernel, or is on its way.

## What is open

The kernel learns of those messages from its peers' testimonies. Each names only its last 6,000 frames, and none that the peer has forgotten. The undo of an older lost change is still made.
A fix needs testimonies in pages and a search of the peers' histories, which changes the protocol. That has not been tried.

## Tests

`a_lost_credit_is_not_taken_back` and `a_credit_whose_commit_is_lost_is_not_taken_back`. `a_lost_credit_that_no_testimony_names_is_not_taken_back` shows what is open, and is expected to fail.

## Cost

The rule goes by request and kernel, so it also refuses such a request's undo for a change that has survived there. An operator must retry that one.
