# A part that runs again must be given the refusal that it has passed on, though funds have come since.
kernels 3
cell c1
purse p0 0
at 1 r1 run c1 call p0 { try add -1 } call p0 { add 1 }
at 1 r2 run p0 add 1
