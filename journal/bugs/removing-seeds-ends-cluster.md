# Removing the seeds ended a secure cluster some weeks later

Reproduction: `removing-seeds-ends-cluster`

Found by the review of `72f2b53`.

## How it showed

`crank nodes remove` took out the last node with the authority's key, without a word. No certificate was renewed again.

## Cause

An order was checked against the map alone, which knows neither the seeds nor who has the key.

## Fix

Before a seed is removed, the node that takes the order asks the seeds, and refuses unless another one shows the key. With `--force` a seed that does not answer can
still be expelled, since its machine may be in other hands and its loss has happened already.

`crank status` and `/v1/cluster` name every node whose certificate has less than half its lifetime left. Once all have expired, a new machine cannot join, since it cannot check any member. So
the remedy is to give a member the key, and the documents now say that. It was tried on six nodes whose seeds were lost and whose certificates had all expired, and the other three reached each other again.

## Test

`the_last_seed_with_the_authoritys_key_is_not_removed`. It failed with the check taken out. `the_status_warns_of_a_certificate_that_nobody_renews` waited in vain on the programs from before.

## Cost

A removal in a secure cluster waits up to 1.2 seconds for the seeds. A node's answer to a survey has one more field.

## Independent check

By reading only. Two removals at once cannot take both of the last two holders of the key, since each is decided on the latest map, and a removal is one change of it.
