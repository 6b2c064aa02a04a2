# A split purse is read while a transaction changes two of its branches.
kernels 3
cell c1
cell c3
purse p0 600
at 0 r0 split p0
at 1 r1 run c1 near p0 { add -5 } call c3 { near p0 { add 2 } }
at 1 r2 books p0
