# Two readers of one field both go on to write it.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c1 call c0 { get } carry call c0 { set }
at 1 r2 run c3 call c0 { get } carry call c0 { set }
