# A credit that a branch has left to its home can be spent at another, though the home has no `Commit` yet.
kernels 3
cell c1
cell c3
purse p0 2
at 0 r0 split p0
at 40 r9 run p0 add -9
at 120 r1 run c1 near p0 { add 2 }
at 120 r2 run c3 near p0 { add -4 }
at 120 r3 books p0
