module crankworks

go 1.19
