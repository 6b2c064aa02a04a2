# A principal that retried faster than its rate could never open a stream

Found by `security::limits::a_principal_is_held_to_its_rate…`, which hung in two full runs once the machine was otherwise idle. It went on each time that a debugger paused it.

## Cause

The guard charged the request to the rate, which may leave an account in debt by one request. The stream then asked for its places at no cost, and that was refused for the debt.
So each request that was earned was spent on a refusal. On a busy machine, a pause between two attempts soon ended it. The rule is older than format 6.

## Fix

What costs nothing is not put to the rate. `allowance::tests::tokens_of_one_principal_share_its_places_and_give_them_back` asks for a place while in debt.
