# A credit that is confirmed can be spent, though its commit has not arrived.
kernels 3
purse p3 1
purse p0 0
at 1 r1 run p3 add -1 call p0 { add 1 }
at 1 r2 run p0 add -1
at 1 r3 books p0
