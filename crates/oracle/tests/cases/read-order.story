# Two reads of two kernels agree with each other.
kernels 3
cell c0
cell c1
at 1 r1 run c1 set call c0 { set }
at 1 r2 look c1 get
at 1 r3 look c0 get
