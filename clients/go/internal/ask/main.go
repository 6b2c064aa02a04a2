// Ask asks one thing of some addresses, for the table of exchanges that all clients share.
package main

import (
	"context"
	"log"
	"os"
	"strings"
	"time"

	"crankworks"
)

func main() {
	ctx, config, what := context.Background(), crankworks.Config{URLs: strings.Split(os.Args[1], ",")}, os.Args[2]
	if what == "feed" {
		config.Patience = 5 * time.Second
	}
	client, err := crankworks.New(config)
	switch {
	case err != nil:
	case what == "call":
		_, err = client.Send(ctx, crankworks.Call{Type: "t", ID: "i", Method: "m"})
	case what == "long read":
		_, err = client.Send(ctx, crankworks.Read{Type: "t", ID: "i", View: "v", Args: strings.Repeat("x", 70_000)})
	case what == "feed":
		err = client.Follow(ctx, crankworks.Feed{Type: "t", ID: "i"}, func(crankworks.Event) error { return nil })
	case what == "trace":
		_, err = client.Trace(ctx, "r")
	case what == "close":
		_, err = client.TakeSnapshot(ctx, true)
	default:
		err = client.Cancel(ctx, "r")
	}
	log.Fatal(err)
}
