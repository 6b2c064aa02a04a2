# A transfer's payee was called short, since an earlier wait of the same transaction had been funded there after the transfer's deadline.
kernels 4
network 46 storms
cell c7
cell c8
cell c9
cell c11
purse p7 0
purse p9 1
at 0 r2 run p7 call c11 { transfer leg p7 p7 23055 } add 971
at 0 r17 run c9 call c8 { near p7 { call c7 { near p7 { try add -7 wait 129 } } transfer leg p9 p7 3 wait 1 } }
