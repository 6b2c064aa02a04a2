# An abort passed a call, whose own callee the root then aborted. The part between them waited for its reply for ever.
kernels 3
network 380
cell c19
cell c20
cell c21
at 0 r7 run c19 set call c20 { call c21 }
at 1 deploy
at 19 r57 run c21 call c20 { call c20 { open c19 } }
at 20 cancel r57
