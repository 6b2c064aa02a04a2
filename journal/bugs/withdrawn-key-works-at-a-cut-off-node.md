# A withdrawn key worked for good at a node that could not reach the issuer

An independent check of the promises found it. Each node had only its own copy of the keys.

A node whose fetch fails now asks four peers, drawn anew each time, and takes a copy that was fetched later than its own. So a new or wiped node also gets keys while the issuer is down.
Letting copies expire was rejected, since an outage of the issuer must stop no token. So was a note in the cluster map: nothing undoes a revocation there, and one wrong answer would ban a key for good.

One answer `{"keys": []}` also dropped every key. It now counts as a failed fetch, until every answer has been empty for two periods and at least ten seconds.

`a_node_that_cannot_reach_the_issuer_hears_of_its_keys_from_its_peers` and `an_empty_set_withdraws_the_keys_only_if_every_answer_is_one_for_a_while` show them. Copies are compared by the clocks of the nodes that fetched them, so a node whose clock was ahead hears that much later.
