# A call follows a message that was confirmed before it began, though its root is on a third kernel.
kernels 3
cell c0
cell c1
cell c3
cell c7
at 1 r1 run c1 call c0 { send c3 { set } }
at 1 r2 run c7 call c0 { call c3 { set } }
