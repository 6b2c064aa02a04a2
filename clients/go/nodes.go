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
	// How often a client that has left its own site asks whether that serves again.
	returnInterval = 5 * time.Second
)

// An identity is what an address says of itself.
type identity struct{ cluster, site string }

// nodes are the addresses of one cluster. One is used until it disappoints, and then the next.
type nodes struct {
	urls  []string
	probe func(url, target string) (identity, *Problem)

	mutex   sync.Mutex
	current int
	cluster string
	// silent marks those that have not answered since they last failed to.
	silent, probing []bool
	// clusters has what each address said first.
	clusters    map[int]string
	sites       map[int]string
	firstAnswer time.Time
	isDecided   bool
	// mixed is set for good once two addresses have named different clusters.
	mixed, failure *Problem
	// changed is closed and replaced whenever a probe ends.
	changed chan struct{}
	// near has those of its site, first those that were given before them and were silent, and order
	// all of them in their turns.
	near, first, order []int
	// nextReturn is the time from which the near ones may be asked again.
	nextReturn time.Time
}

func newNodes(urls []string, probe func(string, string) (identity, *Problem)) *nodes {
	return &nodes{
		urls: urls, probe: probe,
		silent: make([]bool, len(urls)), probing: make([]bool, len(urls)),
		clusters: map[int]string{}, sites: map[int]string{}, changed: make(chan struct{}),
	}
}

// choose returns the address for the next attempt, and the id of the cluster.
func (n *nodes) choose() (url, cluster string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.nearer()) > 0 && time.Now().After(n.nextReturn) {
		n.nextReturn = time.Now().Add(returnInterval)
		for _, node := range n.nearer() {
			go n.returnTo(node)
		}
	}
	return n.urls[n.current], n.cluster
}

// nearer returns those that it would rather use than the current one.
func (n *nodes) nearer() []int {
	if placeOf(n.current, n.first) >= 0 {
		return nil
	} else if placeOf(n.current, n.near) >= 0 {
		return n.first
	}
	return append(append([]int{}, n.first...), n.near...)
}

func placeOf(node int, nodes []int) int {
	for place, each := range nodes {
		if each == node {
			return place
		}
	}
	return -1
}

// returnTo goes back to a node of the client's own site, if that serves.
func (n *nodes) returnTo(node int) {
	found, problem := n.probe(n.urls[node], "/readyz")
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if problem == nil && found.cluster == n.cluster && placeOf(node, n.nearer()) >= 0 {
		n.current, n.silent[node] = node, false
	}
}

// decide puts the addresses in order. The other sites get their turns only after this one's nodes.
func (n *nodes) decide() {
	isOurs := func(node int) bool {
		// An address that names no cluster may be waiting to join.
		cluster, hasAnswered := n.clusters[node]
		return hasAnswered && cluster == n.cluster
	}
	var silent, far, rest []int
	for !isOurs(len(silent)) {
		silent = append(silent, len(silent))
	}
	own := n.sites[len(silent)]
	for _, node := range rand.New(rand.NewSource(time.Now().UnixNano())).Perm(len(n.urls)) {
		if !isOurs(node) {
			rest = append(rest, node)
		} else if own != "" && n.sites[node] == own {
			n.near = append(n.near, node)
		} else {
			far = append(far, node)
		}
	}
	n.order = append(append(append(n.order, n.near...), far...), rest...)
	n.current, n.isDecided = n.order[0], true
	// The first addresses may be all of its own site.
	if own != "" {
		n.first = silent
	}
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
	if !n.isDecided {
		n.decide()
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
		found, problem := n.probe(n.urls[node], "/healthz")
		n.mutex.Lock()
		defer n.mutex.Unlock()
		close(n.changed)
		n.changed, n.probing[node], n.silent[node] = make(chan struct{}), false, problem != nil
		if problem != nil {
			n.failure = problem
		} else if isFirst {
			n.sites[node] = found.site
			n.note(node, found.cluster)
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
	if n.urls[blamed] != url || !n.isDecided {
		return
	}
	n.silent[blamed] = problem.Status == 0
	place := placeOf(blamed, n.order)
	n.current, n.nextReturn = n.order[(place+1)%len(n.urls)], time.Now().Add(returnInterval)
	// Backwards, so that the nearest one that answers is chosen last.
	for step := len(n.urls); step > 0; step-- {
		if node := n.order[(place+step)%len(n.urls)]; !n.silent[node] {
			n.current = node
		} else if node != blamed {
			n.ask(node)
		}
	}
}
