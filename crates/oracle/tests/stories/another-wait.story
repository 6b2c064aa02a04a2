# A later attempt took another path, and its transfer was given the refusal of the wait that had had its number.
kernels 1
cell c1
purse p0 0
purse p1 5
at 0 r1 run c1 get maybe call p0 { add -100 wait 5 } call p0 { transfer leg p1 p0 1 wait 1 }
at 1 r2 plain c1 set
