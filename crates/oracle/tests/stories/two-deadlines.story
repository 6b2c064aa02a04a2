# The hashes that named two waits collided, so the second was given the first one's deadline and refusal.
kernels 1
cell c20
purse p18 35
purse p19 24992
at 0 r1 run c20 join { near p18 { add -30968 wait 55 } call p19 { transfer leg p18 p18 1 wait 1 } }
