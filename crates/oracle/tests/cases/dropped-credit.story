# A savepoint drops a credit, so the debit before it must be held whole.
kernels 3
cell c1
cell c2
purse p0 1
at 1 r1 run c1 call p0 { add -1 } try call c2 { call p0 { add 1 } fail }
at 1 r2 run p0 add -1
