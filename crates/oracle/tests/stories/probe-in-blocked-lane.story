# A root asked after a paused callee in its own lane, which a message blocked that waited for it.
kernels 2
network 932
cell c2
cell c3
at 1 pause c2 64
at 6 r2 plain c3 send c2 { send c3 { plain c2 { set } call c2 } }
at 59 r6 plain c3 send c3 { call c2 { get } }
at 73 r7 run c3 forward c3
at 73 down 1 11
at 90 r8 run c3 send c2 { call c2 { call c3 } }
at 118 pause c2 5
