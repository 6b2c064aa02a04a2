# A root had delivered its own message while it held no locks. It then met an earlier one, took locks, and passed that.
kernels 2
cell c1
cell c2
cell c3
cell c5
at 0 pause c5 200
at 1 down 0 60
at 5 r1 run c1 send c3 { set } call c3 { get } call c2 { get } set
at 20 r2 run c1 send c3 { call c5 { get } set } set
