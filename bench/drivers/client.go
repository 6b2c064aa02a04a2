// Settles trades with the Go client.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"crankworks"
)

type trade struct {
	Qty   int64 `json:"qty"`
	Price int64 `json:"price"`
}

var orders struct {
	URLs      string
	Way       string
	InFlight  int `json:"in_flight"`
	Contracts int
	Seconds   float64
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// settle sends some trades, and fails unless all settle.
func settle(client *crankworks.Client, count int) {
	requests := make([]crankworks.Request, count)
	for i := range requests {
		id := fmt.Sprint("c", rand.Intn(orders.Contracts))
		requests[i] = crankworks.Call{Type: "contract", ID: id, Method: "settle", Args: trade{2, 10}}
	}
	ends := []crankworks.End{{}}
	if count == 1 {
		ends[0].Answer, ends[0].Err = client.Send(context.Background(), requests[0])
	} else {
		ends = client.Batch(context.Background(), requests)
	}
	for _, end := range ends {
		if string(end.Result) != `{"status":"settled"}` {
			log.Fatalf("a trade did not settle: %s %v", end.Result, end.Err)
		}
	}
}

func main() {
	must(json.Unmarshal([]byte(os.Args[1]), &orders))
	client, err := crankworks.New(crankworks.Config{URLs: strings.Split(orders.URLs, ",")})
	must(err)
	senders, count := orders.InFlight, 1
	if orders.Way == "batches" {
		senders, count = 1, orders.InFlight
	}
	began, waits := time.Now(), []float64{}
	var mutex sync.Mutex
	var all sync.WaitGroup
	all.Add(senders)
	for i := 0; i < senders; i++ {
		go func() {
			defer all.Done()
			for time.Since(began).Seconds() < orders.Seconds {
				sent := time.Now()
				settle(client, count)
				mutex.Lock()
				waits = append(waits, 1000*time.Since(sent).Seconds())
				mutex.Unlock()
			}
		}()
	}
	all.Wait()
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	must(json.NewEncoder(os.Stdout).Encode(map[string]any{
		"seconds": time.Since(began).Seconds(), "cpu_s": float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9,
		"settled": count * len(waits), "waits_ms": waits,
	}))
}
