# Two transfers compete for the same funds.
kernels 3
cell c1
cell c3
purse p3 1
purse p0 1
purse p1 0
at 1 r1 run c1 transfer leg p0 p1 1 leg p3 p0 1
at 1 r2 run c3 transfer leg p3 p1 1
