# Removing the seeds ended a secure cluster some weeks later

Reproduction: `removing-seeds-ends-cluster`

## How it showed

`crank nodes remove` took out the last node with the authority's key, without a word. No certificate was renewed again.

## Cause

An order was checked against the map alone, which knows neither the seeds nor who has the key.

## Fix

Before a seed is removed, the node that takes the order asks the seeds, and refuses unless another one shows the key. With `--force` a seed that does not answer can
still be expelled, since its machine may be in other hands and its loss has happened already.

`crank status` still says nothing of certificates that are about to expire. The metric and the log do.

## Test

`the_last_seed_with_the_authoritys_key_is_not_removed`. It failed with the check taken out.

## Cost

A removal in a secure cluster waits up to 1.2 seconds for the seeds.
