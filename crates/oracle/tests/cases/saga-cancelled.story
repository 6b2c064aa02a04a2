# A cancel must ask a transfer that waits for funds and a workflow that holds, while the funds come.
kernels 2
cell c1
purse p0 1
purse p1 0
at 1 r1 saga c1 arms { try transfer leg p1 p0 1 wait 200 try work p0 { hold -1 wait 200 } }
at 1 r2 run p1 add 1
at 1 cancel r1
