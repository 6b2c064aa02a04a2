# A client's call follows a confirmed message, though the clock of that message's kernel is ahead of its root's.
kernels 3
cell c0
cell c1
cell c3
cell c7
at 0 r0 run c0 timer 200 { get }
at 1 r1 run c0 send c3 { set call c1 { get } }
at 1 r2 run c7 call c0 { call c3 { set } }
