# A wait for funds is ended by a deposit or by its deadline.
kernels 3
cell c1
cell c3
purse p0 0
at 1 r1 run c1 set call p0 { add -1 wait 50 }
at 1 r2 run c3 call p0 { add 1 }
