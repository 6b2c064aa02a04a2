package main

import (
	"context"
	"fmt"
	"math"
	"os"

	api "./go"
)

func must[T, Response any](value T, _ Response, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, config := context.Background(), api.NewConfiguration()
	config.Servers = api.ServerConfigurations{{URL: os.Args[1]}}
	client := api.NewAPIClient(config)
	firms, contracts := client.FirmAPI, client.ContractAPI
	must(firms.FirmOpen(ctx, "ann").FirmOpenArgument(api.FirmOpenArgument{Cash: math.MaxInt64}).Execute())
	must(firms.FirmOpen(ctx, "bob").FirmOpenArgument(api.FirmOpenArgument{Holdings: map[string]int64{"ACME": 1}}).Execute())
	terms := api.ContractOpenArgument{Buyer: "ann", Seller: "bob", Symbol: "ACME"}
	must(contracts.ContractOpen(ctx, "c1").ContractOpenArgument(terms).Execute())

	trade := api.ContractSettleArgument{Qty: 1, Price: 1<<53 + 1}
	answer := must(contracts.ContractSettle(ctx, "c1").IdempotencyKey("k").ContractSettleArgument(trade).Execute())
	fmt.Println(answer.Result.ContractSettleResultOneOf.Status)
	var batch int64 = must(firms.FirmCash(ctx, "ann").Execute()).Batch
	fmt.Println(must(firms.FirmBalance(ctx, "ann").MinBatch(batch).Execute()).Result.Cash)

	nap := client.DrillAPI.DrillNap(ctx, "d").Prefer("wait=1").DrillNapArgument(api.DrillNapArgument{Ms: 3_600_000})
	if _, response, err := nap.Execute(); err != nil && (response.StatusCode == 202 || response.StatusCode == 504) {
		fmt.Println("no result")
	}
}
