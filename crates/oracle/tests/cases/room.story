# A commit cannot refuse, so two credits that would overflow together cannot both be promised.
kernels 3
cell c1
cell c3
purse p0 9223372036854775806
at 1 r1 run c1 call p0 { add 1 }
at 1 r2 run c3 call p0 { add 1 }
at 1 r3 run p0 add 1
