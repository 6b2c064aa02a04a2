# Offered three times what it could settle, a cluster settled a fraction of that, and handed leaderships round

**Fixed.** An independent check of heavy load found it. It settled a sixth of what it could, and left a third of the attempts unanswered.

- **The causes and fixes** are in [overload.md](../overload.md#a-surge-that-lasts), [slow-leaders.md](../slow-leaders.md), [after-a-surge.md](../after-a-surge.md) and [K57](k57-starved-cluster-settles-little.md). Leaders took more than they could run, gave way to followers that were as busy, and clients repeated too much.
- **The tests.** The simulator's `at_three_times_their_capacity_kernels_do_what_they_can_and_refuse_the_rest_at_once` and `clients_that_wait_for_long_make_an_overload_no_worse`.

## On real nodes

Three nodes with 64 kernels got three times their saturation for 20 s, on a busy machine. In the last two runs, twelve further clients made single calls without retries.

| Cores of the nodes | Share of saturation in the last 10 s, where 80% is the mark | Leaders that gave way | Single calls without a result or a 429 | The slowest 429; the slowest result |
|---|---|---|---|---|
| 6 | 112% | 0 | | |
| 4 | 83% | 0 | 0 of 887 | 0.05 s; 2.4 s |
| 4 | 127% | 0 | 0 of 881 | 0.08 s; 4.6 s |

The shares are as noisy as the machine. Once the generator's last retries had ended, no call was refused, and none took over 0.15 s.
The generator still counts 3 to 5% of its attempts as unknown. It gives up a trade after 5 s, however late its last attempt has left.
