# A read counts nothing of a call whose caller has failed, though the rest of its transaction commits.
kernels 3
cell c1
cell c2
purse p0 1
at 1 r1 run c1 try call c2 { call p0 { add 1 } fail }
at 1 r2 books p0
