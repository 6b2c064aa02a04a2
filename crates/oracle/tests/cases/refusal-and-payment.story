# One that is refused does not see the payment that has come since, nor write after it.
kernels 3
cell c1
purse p0 0
at 1 r1 run c1 get try call p0 { add -1 } set
at 1 r2 run p0 add 1 call c1 { set }
