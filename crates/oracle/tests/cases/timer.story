# A timer whose handler calls out is cancelled from another kernel.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c0 timer 5 { set call c3 { set } }
at 1 r2 run c1 call c0 { cancel get }
