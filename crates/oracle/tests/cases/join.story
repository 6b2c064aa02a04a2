# The calls of a join may travel side by side, but must act in order.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c1 join { call c0 { set call c3 { set } } try call c3 { set } }
at 1 r2 run c3 set call c0 { set }
