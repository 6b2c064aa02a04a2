# The first four find c0 crowded. The last requests then move to its kernel, and are cancelled and read meanwhile.
kernels 3
cell c0
cell c1
at 0 r1 run c1 call c0 { set }
at 0 r2 run c1 call c0 { set }
at 0 r3 run c1 call c0 { set }
at 0 r4 run c1 call c0 { set }
at 200 r5 run c1 set carry call c0 { set }
at 200 r6 run c0 set call c1 { set }
at 200 cancel r5
at 200 r7 look c1 get
