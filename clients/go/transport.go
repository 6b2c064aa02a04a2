package crankworks

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Every response names its cluster in this header. A node refuses a request that names another.
	clusterHeader = "Crank-Cluster"
	// A machine that is gone does not even refuse a connection.
	connectLimit = 3 * time.Second
	// A firewall may forget a connection that is idle for long, and tell neither end.
	idleLimit = 5 * time.Second
)

// A message is an HTTP request, for whichever node. It is a POST if it has a body.
type message struct {
	target  string
	body    []byte
	headers map[string]string
}

// A transport makes single exchanges with the nodes of a cluster.
type transport struct {
	http  *http.Transport
	nodes *nodes
	token func() string
}

func newTransport(urls []string, token func() string, config *tls.Config) *transport {
	t := &transport{token: token, http: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectLimit}).DialContext,
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: exchangesMax,
		IdleConnTimeout:     idleLimit,
		DisableCompression:  true,
	}}
	t.nodes = newNodes(urls, t.probe)
	return t
}

func (t *transport) probe(url, target string) (identity, *Problem) {
	ctx, cancel := context.WithTimeout(context.Background(), probeLimit)
	defer cancel()
	response, problem := t.roundTrip(ctx, url, message{target: target}, http.Header{})
	if problem != nil {
		return identity{}, unsent("%s", problem.Detail)
	}
	defer response.Body.Close()
	// A proxy may keep /healthz to itself, and says 5xx if it has no node.
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode >= 500 {
		return identity{}, unsent("%s answers with status %d", url, response.StatusCode)
	}
	return identity{response.Header.Get(clusterHeader), response.Header.Get("Crank-Site")}, nil
}

// exchange returns a response whose status is good. The node is asked to answer within wait, unless that is 0.
func (t *transport) exchange(ctx context.Context, url, cluster string, m message, wait time.Duration) (*http.Response, *Problem) {
	headers := http.Header{}
	if token := t.token(); token != "" && strings.HasPrefix(url, "https://") {
		headers.Set("Authorization", "Bearer "+token)
	}
	if cluster != "" {
		headers.Set(clusterHeader, cluster)
	}
	if wait > 0 {
		headers.Set("Prefer", fmt.Sprintf("wait=%.3f", wait.Seconds()))
	}
	response, problem := t.roundTrip(ctx, url, m, headers)
	if problem != nil {
		return nil, problem
	}
	if cluster == "" {
		t.nodes.learn(response.Header.Get(clusterHeader))
	}
	status := response.StatusCode
	if status/100 == 2 {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if (status == 413 || status == 414 || status == 431) && !bytes.Contains(body, []byte(`"outcome"`)) {
		detail := "the request is too long for the node, or for a proxy before it"
		return nil, &Problem{Status: status, Code: "too_large", Outcome: Refused, Detail: detail}
	}
	return nil, problemIn(body, isProxied(response))
}

func (t *transport) roundTrip(ctx context.Context, url string, m message, headers http.Header) (*http.Response, *Problem) {
	var hasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), "GET", url+m.target, nil)
	if err != nil {
		return nil, unsent("%v", err)
	}
	if m.body != nil {
		// Without GetBody, net/http cannot repeat the request by itself, and so hide an attempt.
		request.Method, request.ContentLength = "POST", int64(len(m.body))
		request.Body = io.NopCloser(bytes.NewReader(m.body))
	}
	for name, value := range m.headers {
		headers.Set(name, value)
	}
	request.Header = headers
	response, err := t.http.RoundTrip(request)
	if err != nil && hasConnected.Load() {
		return nil, unanswered("%s: %v", url, err)
	} else if err != nil {
		return nil, unsent("%s: %v", url, err)
	}
	return response, nil
}

// isProxied looks for the Connection option that a node sends with each error and batch, and that
// proxies remove. So does net/http if the connection is closing, which makes a refusal unknown.
func isProxied(response *http.Response) bool {
	return !strings.Contains(response.Header.Get("Connection"), "crank-direct")
}
