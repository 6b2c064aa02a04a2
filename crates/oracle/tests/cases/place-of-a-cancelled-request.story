# The place in line of a request that has been cancelled keeps no later one from its funds.
kernels 3
cell c1
purse p0 1
at 1 r1 run c1 call p0 { add -2 wait 14 }
at 1 cancel r1
at 1 r2 run p0 add -1 wait 0
