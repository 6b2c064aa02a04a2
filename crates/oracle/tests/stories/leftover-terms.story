# A crank that waited saved what an earlier transaction had left in memory, so a restored replica diverged.
kernels 3
network 1009 restores
cell c2
cell c4
at 0 r5 run c4 call c2 { scan 1 }
at 3 r6 run c4
at 6 r7 flow c2 swap 2
