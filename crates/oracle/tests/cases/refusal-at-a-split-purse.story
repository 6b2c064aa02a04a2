# The same where the refusal takes no lock, and its transaction leaves nothing.
kernels 3
cell c1
purse p0 2
at 0 r0 split p0
at 40 r9 run p0 add -9
at 120 r1 run c1 get try call p0 { add -3 }
at 120 r2 run p0 add 1 call c1 { set }
