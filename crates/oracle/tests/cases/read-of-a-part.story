# A read shows no part without the deposit that it rests on.
kernels 3
cell c1
purse p0 0
at 1 r1 run c1 call p0 { try add 1 } call p0 { try add -2 }
at 1 r2 run p0 add 1
at 1 r3 books p0
