# A change stood behind the place of a request that had ended before it began, and was refused as short.
kernels 4
network 598
cell c1
purse p0 28
purse p1 70191
at 0 r4 run c1 call p1 { transfer leg p0 p1 33996 wait 14 }
at 41 r13 run p1 transfer leg p0 p1 2 wait 2
