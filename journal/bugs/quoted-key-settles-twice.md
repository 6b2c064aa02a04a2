# A UUIDv7 in a quoted header settled twice

Reproduction: `quoted-key-settles-twice`

## Cause

The IETF's draft quotes the header's value. The node kept the quotes, which made another key, with no age.

## Fix

The node takes them off. Clients add a pair to a key that has its own. Two different keys on one request are refused.

## Test

`a_key_in_quotes_is_the_same_key`.

## Cost

A quoted key that was first sent to an earlier build is another key now.
