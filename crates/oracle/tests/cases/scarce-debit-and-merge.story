# A purse merges while a root has a debit open at its home, and its home spends the same coin.
kernels 3
cell c1
purse p0 2
at 0 r0 split p0
at 40 r9 run p0 add -9
at 120 r1 run c1 near p0 { add -2 }
at 120 r2 merge p0
at 120 r3 run p0 add -1
