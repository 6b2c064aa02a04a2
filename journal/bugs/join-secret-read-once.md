# A node went on showing a join secret that had been replaced

Reproduction: `join-secret-read-once`

Found by the review of `72f2b53`.

## How it showed

A node whose certificate had expired never got another, although it had been given the new secret's file.

## Cause

It read the file only when it started.

## Fix

It reads the file for each application, also while it waits to join. If the file is unreadable or another authority's, it shows the secret that it started with.

## Test

`a_node_whose_certificate_has_expired_shows_the_join_secret_that_it_has_now`. With the secret read once, no certificate came.

## Cost

None.

## Independent check

By reading, every use of the secret as an applicant goes through the one function that reads the file anew.
