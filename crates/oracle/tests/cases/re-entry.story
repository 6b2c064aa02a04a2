# A callee calls its caller back, while another transaction goes the other way.
kernels 3
cell c0
cell c1
at 1 r1 run c1 set call c0 { set call c1 { set } set } set
at 1 r2 run c0 set call c1 { set }
