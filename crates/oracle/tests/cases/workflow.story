# A workflow's write and its call meet a transaction's locks.
kernels 3
cell c0
cell c1
at 1 r1 flow c0 set stage c1 { set call c0 { set } }
at 1 r2 run c1 set call c0 { set }
