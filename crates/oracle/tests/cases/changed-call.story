# What the root has read goes into its call, and is changed while that call is away.
kernels 3
cell c0
cell c1
at 1 r1 run c1 set carry call c0 { set }
at 1 r2 plain c1 set
at 1 r3 run c1 set carry call c0 { set }
