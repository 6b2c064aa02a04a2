# An actor is destroyed and made anew while others use it.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c1 call c0 { swap 1 } set
at 1 r2 run c3 call c0 { destroy } open c0
at 1 r3 look c0 exists get scan 0
