# The hold of a transaction that has failed refuses no later one.
kernels 3
cell c1
purse p0 1
at 1 r1 run c1 call p0 { add -1 } fail
at 1 r2 run p0 add -1
