# The oldest transaction waited for a lane's lock and a field's in turns, and wounded two younger ones for ever.
kernels 2
network 49
cell c8
cell c9
at 0 r1 run c8 call c9 { get }
at 1 r5 run c8 call c9 { get call c9 }
at 1 down 0 150
at 9 r12 run c9 call c9 { set }
at 15 r19 run c8 call c9 { call c9 { send c9 } } call c9
