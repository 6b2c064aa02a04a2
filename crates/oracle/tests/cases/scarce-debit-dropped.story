# A change to a scarce asset is taken back with its caller, and then made again.
kernels 3
cell c1
purse p0 2
at 0 r0 split p0
at 40 r9 run p0 add -9
at 120 r1 run c1 try call c1 { near p0 { add -2 } fail } near p0 { add -2 } near p0 { add -1 }
at 120 r2 books p0
