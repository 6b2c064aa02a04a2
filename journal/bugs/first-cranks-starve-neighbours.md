# One costly message to each of many vats makes a newcomer wait for them all

Reproduction: `kernel/fairness::a_costly_message_to_each_of_many_vats_does_not_make_a_newcomer_wait_for_them_all`

Found by an independent check of [hot-actor-starves-neighbours](hot-actor-starves-neighbours.md).

## How it showed

An actor sent twelve others a message each that spins out its fuel. A call to an idle actor then waited for eleven of those cranks.

## Cause

A vat [rests](hot-actor-starves-neighbours.md) only after a costly crank of its own, and vats that have had none take their turns in the order in which they came.

## Fix

A costly crank in a vat that has had none lately is also charged to the request that caused it (`kernel/src/queue/mail/suspects.rs`). For as long as that vat rests, so does each lane on the kernel that begins and ends with a message of that request,
be it a call, a reply or a timer. The vats' other lanes go on. If a second request to the same method of the same principal springs such a surprise, that method's lanes rest too, which covers one costly call from a client to each of many vats.

The first version woke all of those lanes at once, and had them rest again after the next costly crank. That is work for every lane at each crank, so they now wake one at a time.

To let newcomers go first would starve whoever came before a stream of them. To charge the sending vat would miss a flood that goes by way of many, and would hold up everything else that a shared actor sends. Both were only reasoned about.

## Test

That test, which was expected to fail until now. It allows two costly cranks instead of four, and also floods by way of relays, sleeps and replies. `a_costly_call_to_each_of_many_vats_holds_up_no_other_method_or_principal` floods from clients.
Both failed when lanes did not rest. The queue's random test now rests lanes too.

## Cost

While a method is suspect, its principal's cheap calls of that method wait in line with the costly ones, and for their rests too. Nothing tells them apart before they have run, so no order could put them first.
A principal that floods through several methods makes a newcomer wait for two cranks of each. Format: the new sections `LaneRests` and `Suspects`, and a ticket in each rest. Results: the order of cranks after a costly one.

## Independent check

This was only read, and nothing was found. The rests and the suspects are saved, and compared with a restored kernel's. A lane rests as a whole, so no message overtakes another, and the clock of the rests runs while any lane rests.
