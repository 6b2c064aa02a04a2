# A purse splits between two runs of a root that has called it.
kernels 3
cell c1
cell c3
purse p0 600
at 1 r1 run c1 near p0 { add -5 } call c3 { set }
at 1 r2 split p0
