# Each transaction visits two kernels, in opposite orders.
kernels 3
cell c0
cell c1
cell c2
cell c3
at 1 r1 run c1 call c0 { set } call c3 { set }
at 1 r2 run c2 call c3 { set } call c0 { set }
