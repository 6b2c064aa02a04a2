# An abort must reach the end of a chain of three kernels.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c1 call c0 { set call c3 { set call c0 { set } } }
at 1 r2 run c3 set call c0 { set }
at 1 cancel r1
