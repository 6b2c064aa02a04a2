# Two messages cross, and each handler calls the other's sender.
kernels 3
cell c0
cell c1
at 1 r1 run c1 send c0 { set call c1 { set } }
at 1 r2 run c0 send c1 { set call c0 { set } }
