# Two transactions lock two actors in opposite orders, beside a plain write.
kernels 3
cell c0
cell c1
at 1 r1 run c1 set call c0 { set }
at 1 r2 run c0 set call c1 { set }
at 1 r3 plain c1 set
