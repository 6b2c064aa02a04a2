# Some loads have requests given up at half of saturation (K58)

**No bug.** The benchmarks showed it, and it was not measured again. It is a limit of speed, which `docs/performance.md` states.

With firms that move, or [funds that are thin](../scarce-assets.md), one kernel gets a sixth of the contracts or a third of the changes. That is half of the cluster's saturation, but beyond that kernel's own, so it refuses the excess, [as it should](overload-collapses-goodput.md).
After a stall of 4 s, clients that wait 5 s have too little time left. The simulator's `work_is_as_usual_two_seconds_after_a_stall` shows that the trouble does not outlast its cause.
