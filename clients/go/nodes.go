package crankworks

import (
	"context"
	"math/rand"
	"sync"
	"time"
)

const (
	// Once one address has answered, the others are awaited this much longer, since one may lead to
	// the cluster that is meant.
	stragglerLimit = 5 * time.Second
	// The same once most of them have.
	minorityLimit = time.Second
	probeLimit    = 30 * time.Second
)

// nodes are the addresses of one cluster. One is used until it disappoints, and then the next.
type nodes struct {
	urls []string
	// probe asks an address for its cluster's id.
	probe func(url string) (string, *Problem)

	mutex   sync.Mutex
	current int
	cluster string
	// silent marks those that have not answered since they last failed to.
	silent, probing []bool
	// clusters has what each address said first.
	clusters    map[int]string
	firstAnswer time.Time
	isDecided   bool
	// mixed is set for good once two addresses have named different clusters.
	mixed, failure *Problem
	// changed is closed and replaced whenever a probe ends.
	changed chan struct{}
}

func newNodes(urls []string, probe func(string) (string, *Problem)) *nodes {
	return &nodes{
		urls: urls, probe: probe, current: rand.New(rand.NewSource(time.Now().UnixNano())).Intn(len(urls)),
		silent: make([]bool, len(urls)), probing: make([]bool, len(urls)),
		clusters: map[int]string{}, changed: make(chan struct{}),
	}
}

// choose returns the address for the next attempt, and the id of the cluster.
func (n *nodes) choose() (url, cluster string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.urls[n.current], n.cluster
}

// await returns once it is known which cluster the addresses lead to.
func (n *nodes) await(ctx context.Context, limit time.Duration) *Problem {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDecided {
		return n.mixed
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for node := range n.urls {
		if _, hasAnswered := n.clusters[node]; !hasAnswered {
			n.ask(node)
		}
	}
	for n.isProbing() && n.patienceLeft(limit) > 0 {
		if ctx.Err() != nil {
			return unsent("there is no answer from %v", n.urls)
		}
		changed, timer := n.changed, time.NewTimer(n.patienceLeft(limit))
		n.mutex.Unlock()
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
		}
		timer.Stop()
		n.mutex.Lock()
	}
	if len(n.clusters) == 0 {
		return n.failure
	}
	// An address that names no cluster may be waiting to join.
	for !n.isDecided {
		if cluster, hasAnswered := n.clusters[n.current]; hasAnswered && cluster == n.cluster {
			n.isDecided = true
		} else {
			n.current = (n.current + 1) % len(n.urls)
		}
	}
	return n.mixed
}

func (n *nodes) isProbing() bool {
	for _, isProbing := range n.probing {
		if isProbing {
			return true
		}
	}
	return false
}

func (n *nodes) patienceLeft(limit time.Duration) time.Duration {
	if len(n.clusters) == 0 {
		return probeLimit
	}
	wait := stragglerLimit
	if 2*len(n.clusters) > len(n.urls) {
		wait = minorityLimit
	}
	return time.Until(n.firstAnswer.Add(shorter(wait, limit/2)))
}

// ask probes a node in the background. The caller holds the mutex.
func (n *nodes) ask(node int) {
	if n.probing[node] {
		return
	}
	n.probing[node], n.silent[node] = true, true
	isFirst := !n.isDecided
	go func() {
		cluster, problem := n.probe(n.urls[node])
		n.mutex.Lock()
		defer n.mutex.Unlock()
		close(n.changed)
		n.changed, n.probing[node], n.silent[node] = make(chan struct{}), false, problem != nil
		if problem != nil {
			n.failure = problem
		} else if isFirst {
			n.note(node, cluster)
		}
	}()
}

func (n *nodes) note(node int, cluster string) {
	if len(n.clusters) == 0 {
		n.firstAnswer = time.Now()
	}
	n.clusters[node] = cluster
	if n.cluster == "" {
		n.cluster = cluster
	} else if cluster != "" && cluster != n.cluster {
		detail := n.urls[node] + " is of another cluster than the other addresses; give addresses of one"
		n.mixed = &Problem{Status: 409, Code: "mixed_clusters", Outcome: Refused, Detail: detail}
	}
}

// learn keeps the first cluster that a response names, since a proxy may have answered the probes itself.
func (n *nodes) learn(cluster string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.cluster == "" {
		n.cluster = cluster
	}
}

// blame moves on to the next node. Of many requests that one node lets down, only the first does.
func (n *nodes) blame(url string, problem *Problem) {
	// Every node would say the same of a paused vat.
	if !problem.isTransient() || problem.Status == 202 || problem.Status == 429 || problem.Code == "paused" {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	blamed := n.current
	if n.urls[blamed] != url {
		return
	}
	n.silent[blamed] = problem.Status == 0
	n.current = (blamed + 1) % len(n.urls)
	// Backwards, so that the nearest one that answers is chosen last.
	for step := len(n.urls); step > 0; step-- {
		if node := (blamed + step) % len(n.urls); !n.silent[node] {
			n.current = node
		} else if node != blamed {
			n.ask(node)
		}
	}
}
