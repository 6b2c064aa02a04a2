# Each reads what the other writes.
kernels 3
cell c0
cell c1
at 1 r1 run c1 call c0 { get } set
at 1 r2 run c0 call c1 { get } set
