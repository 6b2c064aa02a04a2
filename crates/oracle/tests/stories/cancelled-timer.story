# The judge forgot that a timer may have held funds before it was cancelled, and took a refusal for untrue.
kernels 3
network 411
cell c18
cell c20
cell c21
purse p18 20094
purse p19 42
purse p20 70484
at 0 r5 run c21 timer 4 { call c20 { call p20 { add -19270 } } }
at 0 r11 run p18 transfer leg p20 p19 23081
at 0 r13 run c21 call c18 cancel
at 0 r14 run c21 send c20 { call p20 { add -23111 } } call p19
at 0 r20 run p18 transfer leg p19 p20 20513 leg p20 p19 36336
