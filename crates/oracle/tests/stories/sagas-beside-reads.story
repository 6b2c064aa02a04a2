# The search gave up, since it had to guess which steps of many sagas each read had seen.
kernels 2
network 783 restores
cell c18
cell c19
cell c20
cell c21
cell c22
purse p18 45
purse p19 74595
purse p20 37249
at 1 r4 run p19 try near p19 { emit fail } rollback
at 1 r3 flow c20 stage c20 wait 9 { get call c19 { maybe set maybe fail } maybe transfer leg p20 p19 6975 leg p20 p18 2 leg p18 p20 19949 } set
at 1 r2 saga c22 arms { try work p18 { hold 1 } try work p19 { hold 930 } try transfer leg p18 p19 3 leg p18 p19 6132 } arms { try work p18 { hold 2 } try work p20 { hold -2 } } arms { try near p19 { add 8 } try transfer leg p20 p20 6 leg p20 p20 3 } fail
at 1 r1 books p18
at 2 r6 run c18 transfer leg p19 p19 1 leg p19 p19 8
at 2 r5 run p18 add 1 try add -24598 rollback
at 3 r8 look c20 get panic
at 3 r7 run c21 transfer leg p20 p18 35881 set fail
at 4 r11 saga c20 arms { try transfer leg p19 p19 8 leg p18 p19 1 try work p18 { hold 29335 } } arms { try near p18 { add -2 } try near p19 { add 21204 } } try work p18 { hold 5 }
at 4 r10 look c22 get carry get maybe fail
at 4 r9 run c18 maybe try near p19 { try call p18 { try add 15752 maybe forward c22 { get emit } } add -2 }
at 5 r14 look c19 carry get get
at 5 r13 saga c22 try transfer leg p19 p18 5 fail
at 5 r12 saga c22 try work p20 { add 4 } try transfer leg p19 p19 4 fail
at 6 r20 saga c20 try work p19 { add -3 } arms { try transfer leg p20 p20 2 leg p20 p20 6 try transfer leg p19 p18 18409 leg p18 p19 9031 leg p19 p20 12448 }
at 6 r19 saga c20 arms { try near p18 { add 1 } try transfer leg p18 p19 6062 try transfer leg p19 p19 7 leg p19 p20 2 leg p19 p18 2 } try transfer leg p19 p19 16613 fail
at 6 r18 look c22 maybe get get
at 6 r17 look c22 carry
at 6 r16 saga c18 arms { try transfer leg p20 p18 29587 try near p19 { add -3 } }
at 6 r15 look c18 get carry get get fail
at 7 r21 saga c20 arms { try work p19 { hold 19143 } try transfer leg p19 p20 3 leg p18 p18 3 leg p20 p20 1 } arms { try work p19 { add 23093 } try transfer leg p19 p18 7926 leg p18 p19 6728 try transfer leg p18 p19 7 } try work p19 { hold -3 } fail
at 8 r22 look c20 get
at 9 r24 run c22 carry set arms { call c19 { try near p18 { join { call c19 { maybe set carry maybe transfer leg p20 p20 3 leg p20 p19 8 leg p20 p19 8307 fail } near p20 { try add 2 } } arms { try call c21 { maybe set maybe forward c22 { get get carry } } near p18 { carry } call c22 { cancel emit } } transfer leg p18 p18 38160 leg p20 p19 1 } } call c19 { set carry fail } } transfer leg p20 p20 7 leg p20 p18 2 fail
at 9 r23 books p20
at 10 r25 run c19 carry near p20 { arms { call c20 { set } call p20 { arms { call c19 { near p20 { emit } carry } try call c22 { maybe get carry maybe carry } } try add -2 carry } try near p20 { carry add 3 try add 2 fail } } }
at 10 down 0 97
at 11 r26 books p20
at 12 r29 run c21 maybe join { call c19 { set maybe try call c22 { set timer 135 { call c18 { try transfer leg p18 p20 1 leg p20 p18 2068 leg p20 p19 2 get try transfer leg p20 p19 2 leg p18 p18 3 leg p18 p18 3 } maybe set } get } emit } call c20 { maybe try transfer leg p18 p19 2 leg p19 p19 3 leg p20 p19 2 maybe carry get } } set
at 12 r28 look c19 carry
at 12 r27 flow c22 stage c20 { transfer leg p19 p20 1 leg p19 p20 8 try call p19 { transfer leg p18 p19 3 leg p19 p20 3 leg p19 p18 1 emit add 3 } try call c21 { maybe call c21 { try transfer leg p19 p19 8 leg p20 p19 6732 call c18 { get forward c18 { transfer leg p19 p18 3 set } } fail } } } set set
at 13 r30 run c21 carry join { call c20 { call p19 { try add 1 try transfer leg p19 p18 3 leg p20 p18 5 forward c19 { maybe set panic } } } near p18 { transfer leg p20 p20 3 leg p18 p20 2 try add -7134 } try near p18 { maybe transfer leg p19 p20 6 leg p18 p19 1 } } set transfer leg p20 p19 2 leg p20 p20 6 leg p18 p18 2
at 13 down 0 30
at 14 r31 look c20 carry
at 15 r32 run c18 maybe arms { near p20 { add 31357 } try call c18 { set rollback } try call c19 { get } } set
at 16 r33 run c20 call c22 { transfer leg p18 p20 3 leg p19 p20 3 maybe cancel panic } rollback
at 17 r34 run c19 call c19 { call c20 { arms { try call c20 { set forward c21 { maybe emit set emit fail } } try call c18 { set rollback } call c22 { set try transfer leg p18 p19 2 leg p18 p19 2 carry } } carry set } try transfer leg p18 p18 28688 leg p18 p20 6 leg p18 p18 1 }
at 18 r35 flow c22 stage c19 wait 10 { maybe cancel cancel set fail }
at 19 r36 run c20 maybe set maybe get carry set
at 20 r38 run c20 maybe try call c19 { set emit }
at 20 r37 flow c18 set set
at 21 r40 saga c22 arms { try transfer leg p18 p20 29266 try work p19 { hold 5 } } arms { try transfer leg p18 p20 17914 try transfer leg p20 p19 2 leg p20 p18 1 leg p18 p18 2 }
at 21 r39 saga c22 arms { try work p20 { hold 3 } try transfer leg p19 p18 2 } arms { try work p19 { add 2 } try work p20 { hold 2 } try near p19 { add -1 transfer leg p18 p18 2 } } arms { try work p19 { hold 2 } try work p19 { hold -5 } }
at 22 r41 run c22 set set get emit maybe rollback
at 23 r42 run c19 set set
at 23 down 0 58
at 24 r43 run c18 maybe set near p20 { maybe join { call c18 { get try call c21 { get set rollback } emit } try call c19 { set transfer leg p19 p19 12208 leg p18 p18 1 transfer leg p18 p19 6 } } }
at 24 down 1 248
at 25 r44 run p18 try transfer leg p18 p18 25579 leg p18 p18 7 leg p18 p19 2
at 25 down 0 8
at 26 r49 run p18 emit try call c21 { carry maybe try near p20 { maybe add 35197 join { near p19 { try call c22 { set carry } carry fail } try call c20 { get carry try transfer leg p18 p20 4 leg p19 p18 3 leg p18 p20 2 } } try transfer leg p20 p20 1 leg p20 p20 14625 leg p20 p20 1 } } maybe try add -24127 maybe try add 3 maybe rollback
at 26 r48 run c21 maybe call c21 { try call c19 { set maybe rollback } }
at 26 r47 run c20 join { try call c18 { carry near p19 { add -5 try near p18 { maybe transfer leg p18 p20 1 leg p20 p20 8 transfer leg p19 p20 3 leg p20 p20 34492 leg p18 p19 3 try call c21 { set try transfer leg p19 p20 7 leg p20 p18 31754 maybe set } } } cancel rollback } call c18 { maybe carry } try call c18 { cancel maybe get emit } } get emit fail
at 26 r46 run c19 try near p18 { near p20 { arms { call c18 { timer 1 { set carry fail } try transfer leg p20 p19 1 } call c20 { maybe try transfer leg p19 p19 2 emit } } add -2 try add 2 } emit panic } set maybe set
at 26 r45 books p20
at 27 r51 run p20 near p20 { transfer leg p19 p20 18936 try add 3 } try call c19 { get emit }
at 27 r50 run c21 get try call c20 { maybe near p19 { add 4 try transfer leg p19 p19 1 join { near p19 { transfer leg p18 p20 8 try add 5290 maybe fail } try call p20 { emit try add -2 transfer leg p18 p18 6225 leg p20 p18 16400 leg p20 p20 3 fail } } } set } set get
at 27 down 1 43
at 28 r56 look c18 get maybe get get
at 28 r55 run p19 try near p20 { add -7 near p20 { try add 1 } maybe carry fail } add 9329 try add -6 add -2
at 28 r54 saga c20 try work p19 { add 4 } arms { try transfer leg p20 p20 3 leg p18 p20 10649 leg p18 p20 3 try work p19 { hold -5 } } fail
at 28 r53 saga c18 arms { try near p20 { add -6 } try transfer leg p20 p19 2 } fail
at 28 r52 run c19 maybe join { call c21 { try transfer leg p19 p19 1 leg p18 p20 3 leg p19 p19 2 get try transfer leg p20 p18 3 leg p20 p18 12004 leg p20 p18 3 } call c21 { get } } set maybe set get panic
at 28 down 0 16
at 29 r58 saga c22 try transfer leg p19 p19 5 leg p20 p18 5 leg p18 p19 1
at 29 r57 run p18 try transfer leg p18 p18 3 leg p18 p19 21358 try add -1 maybe emit maybe near p19 { maybe transfer leg p19 p19 3 leg p20 p18 3 leg p20 p18 2 }
at 29 down 0 44
at 30 r59 run p18 carry maybe join { try call c20 { join { try call c22 { transfer leg p18 p20 3 leg p20 p20 3 set maybe set } try call c18 { cancel maybe emit emit fail } } maybe set get } call p19 { transfer leg p19 p18 3 leg p19 p18 3 leg p20 p19 2 maybe transfer leg p19 p19 1 leg p19 p19 2 } } add -8 maybe try add 2
at 31 r60 books p18
at 32 r61 run c19 maybe set set
at 33 r62 run c18 near p19 { add 32885 transfer leg p18 p18 3 maybe forward c21 { set transfer leg p19 p19 2 leg p20 p20 3 leg p20 p19 1 } } set maybe fail
at 33 down 0 288
at 34 r64 look c22 get
at 34 r63 run p18 try add 2 fail
at 34 down 0 27
at 35 r66 look c21 carry
at 35 r65 books p20
at 36 r67 books p20
at 37 r68 run c19 maybe cancel near p20 { maybe try call c18 { maybe call c19 { get try near p18 { maybe transfer leg p20 p19 1 leg p19 p18 24187 leg p18 p18 1 try add -2 } near p20 { maybe try add 3 maybe fail } fail } carry cancel } transfer leg p18 p18 2 leg p20 p20 1 } set
at 38 r70 run c20 try call p20 { maybe add -3 } carry
at 38 r69 saga c18 try near p20 { add 29716 }
