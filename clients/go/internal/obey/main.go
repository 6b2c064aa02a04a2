// Obey carries out the orders of clients/cases.json, which come as lines on standard input.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"sync"
	"time"

	"crankworks"
)

type order struct {
	Number                                        int
	Do, Type, ID, Method, View, Key, After, Topic string
	Request, Until                                string
	Args                                          any
	MinBatch                                      uint64 `json:"min_batch"`
	TimeoutMs                                     int64  `json:"timeout_ms"`
	Requests                                      []order
}

// A node refuses a member that is misspelled.
const traceparent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

var errHeard = errors.New("the last event has been heard")

func main() {
	client, err := crankworks.New(crankworks.Config{Patience: 3 * time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	var output sync.Mutex
	input := json.NewDecoder(os.Stdin)
	input.UseNumber()
	for input.More() {
		var o order
		if err := input.Decode(&o); err != nil {
			log.Fatal(err)
		}
		go func() {
			end := o.carryOut(client)
			output.Lock()
			defer output.Unlock()
			json.NewEncoder(os.Stdout).Encode([]any{o.Number, end})
		}()
	}
}

func (o order) carryOut(client *crankworks.Client) any {
	ctx := context.Background()
	if o.TimeoutMs > 0 {
		limited, cancel := context.WithTimeout(ctx, time.Duration(o.TimeoutMs)*time.Millisecond)
		defer cancel()
		ctx = limited
	}
	switch o.Do {
	case "send":
		return reportAnswer(client.Send(ctx, o.request()))
	case "submit":
		return report(client.Submit(ctx, o.request().(crankworks.Call)))
	case "wait":
		return reportAnswer(client.Wait(ctx, o.Request))
	case "cancel":
		return report(nil, client.Cancel(ctx, o.Request))
	case "look_up":
		return report(client.LookUp(ctx, o.Type, o.ID, o.Key))
	case "batch":
		requests, ends := []crankworks.Request{}, []any{}
		for _, each := range o.Requests {
			requests = append(requests, each.request())
		}
		for _, end := range client.Batch(ctx, requests) {
			ends = append(ends, reportAnswer(end.Answer, end.Err))
		}
		return ends
	}
	events := []crankworks.Event{}
	feed := crankworks.Feed{Type: o.Type, ID: o.ID, After: o.After, Topic: o.Topic, SoFar: o.Until == ""}
	err := client.Follow(ctx, feed, func(event crankworks.Event) error {
		if event.Topic == o.Until {
			return errHeard
		}
		events = append(events, event)
		return nil
	})
	if err == errHeard {
		return events
	}
	return report(events, err)
}

func (o order) request() crankworks.Request {
	if o.View != "" {
		return crankworks.Read{Type: o.Type, ID: o.ID, View: o.View, Args: o.Args, MinBatch: o.MinBatch}
	}
	return crankworks.Call{Type: o.Type, ID: o.ID, Method: o.Method, Args: o.Args, Key: o.Key, Traceparent: traceparent}
}

// reportAnswer decodes the result as a user would, so that a rounded number shows.
func reportAnswer(answer crankworks.Answer, err error) any {
	var result any
	if err == nil && answer.Decode(&result) == nil {
		answer.Result, _ = json.Marshal(result)
	}
	return report(answer, err)
}

func report(value any, err error) any {
	var ended *crankworks.Error
	if errors.As(err, &ended) {
		return map[string]any{"outcome": ended.Outcome, "code": ended.Problem.Code, "request": ended.Problem.Request, "compensated": ended.Problem.Compensated}
	}
	return value
}
