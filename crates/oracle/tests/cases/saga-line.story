# The transfer of one workflow brings the funds that the other waits for.
kernels 2
cell c1
cell c3
purse p0 1
purse p1 0
at 1 r1 saga c1 try transfer leg p1 p0 1 wait 200
at 1 r2 saga c3 try transfer leg p0 p1 1 wait 200
