# A younger transaction's call parked the vat of an older root, which then started again, and wounded the younger one, for ever.
kernels 2
network 329 quotas
cell c1
cell c2
at 0 r2 run c1 call c2 { call c2 { set } }
at 3 r6 run c1 call c2 { get } call c1 { call c2 }
at 5 r11 run c2 swap 2 call c1
at 7 r15 run c2 insert 1 call c1 { call c1 { call c2 } } set
at 7 r14 run c1 call c2 { set }
