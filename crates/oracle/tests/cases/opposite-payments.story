# Two purses pay each other, with funds for only one payment.
kernels 3
purse p3 1
purse p0 0
at 1 r1 run p3 add -1 call p0 { add 1 }
at 1 r2 run p0 add -1 call p3 { add 1 }
at 1 r3 run p3 add -1 call p0 { add 1 }
