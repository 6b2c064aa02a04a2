# A workflow's transfer is taken back, unless another has spent it first.
kernels 2
cell c1
purse p0 1
purse p1 0
at 1 r1 saga c1 try transfer leg p0 p1 1 fail
at 1 r2 run p1 try add -1
