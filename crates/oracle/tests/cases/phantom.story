# Each scans the map into which the other inserts.
kernels 3
cell c0
cell c1
cell c2
cell c3
at 1 r1 run c1 call c0 { scan 0 } call c3 { insert 1 }
at 1 r2 run c2 call c3 { scan 0 } call c0 { insert 2 }
