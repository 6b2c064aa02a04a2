# Whether a callee fails depends on a field that changes meanwhile, and its remote write must go with it.
kernels 3
cell c0
cell c1
cell c2
at 1 r1 run c1 try call c2 { call c0 { set } get maybe fail } call c0 { swap 1 }
at 1 r2 plain c2 set
at 1 r3 plain c2 set
