# A root that holds nothing still has a claim, which bars the holder from destroying. So it must wound.
# c6 on k1, c7 on k0, p6 on k1, p7 on k0
kernels 2
network 713
cell c6
cell c7
purse p6 0
purse p7 35
at 0 r3 run c6 call c7 get
at 0 r8 flow c6 stage c7
at 0 r9 run c7 call c7 { destroy } call c6 transfer leg p7 p6 3 wait 20
at 0 r20 run c7 call c6 { set } destroy
