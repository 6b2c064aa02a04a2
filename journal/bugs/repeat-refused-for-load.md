# A repeat of a known key can get 429

Reproduction: the storm of the check of [the promises](../../checks/promises/PROMISES.md), row D11

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

`docs/internals/kernel.md` said that a repeat is never refused for load. In the storm, 127 repeats got 429 from a full node or leader.

## Cause

The kernel looks a key up before any of its limits. But only the kernel knows keys, and a repeat must pass an allowance, a node's door and a leader's queue to get there.

## No fix is possible

Clients can send repeats faster than any node can look them up, and one of a request that still runs must be kept until that ends. A node that refused none would need memory without a bound.
To look a key up ahead of a full queue only moves the limit, since every new request would have to be looked up too.

No answer is wrong. `refused` [speaks of one attempt](../../docs/guide/http.md#errors), and says nothing of earlier ones with the same key. The document now says which limits can refuse a repeat.

## Test

`kernel/keys::a_principal_whose_keys_keep_too_much_is_refused_until_some_expire` and `a_principal_whose_keys_keep_too_many_small_outcomes..` demand that a kernel which refuses new requests still answers a repeat.

## Cost

None.

## Independent check

The argument holds for any node with bounded memory. By reading, a node whose own earlier try may have been saved answers `unknown`, and not `refused`.
