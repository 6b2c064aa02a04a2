# A message whose transaction is away keeps the next one waiting.
kernels 3
cell c0
cell c1
cell c3
at 1 r1 run c1 send c0 { set call c3 { set } } send c0 { set }
at 1 r2 run c3 set call c0 { set }
