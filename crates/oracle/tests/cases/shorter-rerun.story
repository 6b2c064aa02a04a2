# A root that runs again may no longer make the call whose reply it has.
kernels 3
cell c0
cell c1
at 1 r1 run c1 get maybe call c0 { set }
at 1 r2 plain c1 set
at 1 r3 plain c1 set
at 1 r4 plain c1 set
