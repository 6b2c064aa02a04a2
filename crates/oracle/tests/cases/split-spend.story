# A branch needs more than its rights, while another spends its own.
kernels 3
cell c1
cell c3
purse p0 60
at 0 r0 split p0
at 1 r1 run c1 near p0 { try add -55 }
at 1 r2 run c3 near p0 { try add -5 }
