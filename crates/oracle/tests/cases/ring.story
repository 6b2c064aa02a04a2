# Three transactions wait for each other in a ring.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c1 set call c0 { set }
at 1 r2 run c0 set call c3 { set }
at 1 r3 run c3 set call c1 { set }
