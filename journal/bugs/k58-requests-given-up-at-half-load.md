# Some loads have requests given up at half of saturation (K58)

**Open.** The benchmarks showed it, and it was not measured again.

With firms that move, or [funds that are thin](../scarce-assets.md), one kernel gets a sixth of the contracts or a third of the changes. It is then beyond its own saturation, and refuses the excess.
To change that is work on speed, which was not tried. After a stall, the simulator's `work_is_as_usual_two_seconds_after_a_stall` shows that the trouble does not outlast its cause.
