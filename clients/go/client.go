// Package crankworks is the Go client of a Crankworks cluster: calls, reads, batches and feeds, with
// retries that are safe.
//
// A call is sent under one key, to one node after another, until it has a final answer or its time
// is up. Every error of a request is an *Error, whose Outcome counts all of its attempts.
package crankworks

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"
)

// A node lets each principal have at least 4,096 requests unanswered.
const batchWindow = 4000

// So many polls for calls that were sent are under way at most.
const pollsMax = 16

// Config says where a cluster is, and how to use it. Its zero value takes all from the environment.
type Config struct {
	// URLs are nodes of one cluster, or proxies before them. The default is CRANK_URL, with commas between them.
	URLs []string
	// Token is asked before each exchange, so it can renew a token. The default gives CRANK_TOKEN.
	// A token is sent only over TLS.
	Token func() string
	// CACert is the path of the authority's certificate. The default is CRANK_CA_CERT.
	CACert string
	// Patience is how long a request whose context has no deadline goes on without word that it
	// runs, and a stream without a node that serves it. The default is 30 seconds.
	Patience time.Duration
}

// A Client is a handle on a cluster, which goroutines should share.
type Client struct {
	transport *transport
	gatherer  *gatherer
	patience  time.Duration
	polls     chan struct{}
}

// New checks the configuration. The first request connects.
func New(config Config) (*Client, error) {
	urls, err := config.urls()
	if err != nil {
		return nil, err
	}
	security, err := config.tls()
	if err != nil {
		return nil, err
	}
	if config.Token == nil {
		token := strings.TrimSpace(strings.TrimPrefix(os.Getenv("CRANK_TOKEN"), "\ufeff"))
		if strings.IndexFunc(token, func(it rune) bool { return it <= ' ' || it > '~' }) >= 0 {
			return nil, errors.New("a token is one word of ASCII")
		}
		config.Token = func() string { return token }
	}
	if config.Patience <= 0 {
		config.Patience = 30 * time.Second
	}
	transport := newTransport(urls, config.Token, security)
	return &Client{transport, &gatherer{transport: transport}, config.Patience, make(chan struct{}, pollsMax)}, nil
}

func (c Config) urls() (urls []string, _ error) {
	if len(c.URLs) == 0 {
		c.URLs = strings.Split(os.Getenv("CRANK_URL"), ",")
	}
	seen := map[string]bool{}
	for _, text := range c.URLs {
		text = strings.TrimRight(strings.TrimSpace(text), "/")
		if it, err := url.Parse(text); err != nil || it.Host == "" || (it.Scheme != "http" && it.Scheme != "https") {
			return nil, errors.New("give the nodes' URLs, as in https://alpha:7401, or set CRANK_URL")
		}
		if !seen[text] {
			seen[text], urls = true, append(urls, text)
		}
	}
	return urls, nil
}

func (c Config) tls() (*tls.Config, error) {
	if c.CACert == "" {
		c.CACert = os.Getenv("CRANK_CA_CERT")
	}
	if c.CACert == "" {
		return nil, nil
	}
	pem, err := os.ReadFile(c.CACert)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(strings.TrimPrefix(string(pem), "\ufeff"))) {
		return nil, fmt.Errorf("%s has no certificate", c.CACert)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// Close closes the connections that are idle. End requests and streams by their contexts.
func (c *Client) Close() { c.transport.http.CloseIdleConnections() }

// Send sends a call or a read, and waits for its end. The same key again gets its first answer.
func (c *Client) Send(ctx context.Context, request Request) (Answer, error) {
	return c.send(ctx, request, false)
}

// Submit returns as soon as a call is saved, after which it is never lost. See Wait.
func (c *Client) Submit(ctx context.Context, call Call) (Receipt, error) {
	answer, err := c.send(ctx, call, true)
	return answer.Receipt, err
}

func (c *Client) send(ctx context.Context, request Request, untilSaved bool) (Answer, error) {
	members, effort := request.members()
	members.Async = untilSaved
	text, problem := members.encode()
	if problem != nil {
		return Answer{}, effort.end(problem, nil)
	}
	effort.begin(ctx, c.patience)
	for saved := ""; ; {
		var end reply
		if limit := effort.limit(attemptLimit, c.hasOtherNodes()); saved == "" {
			end = c.gatherer.attempt(ctx, text, effort.hasEffect && !untilSaved, limit)
		} else if end = c.poll(ctx, saved, limit); end.problem != nil && end.problem.Code == "unknown_request" {
			// A recovery has lost it, and its key has it run once.
			saved = ""
			continue
		}
		if end.Status == 202 && !untilSaved {
			if end.problem = running(end.Request); end.wasHurried {
				saved = end.Request
			}
		}
		if end.problem == nil {
			return end.Answer, nil
		}
		if err := effort.pause(ctx, end.problem); err != nil {
			return Answer{}, err
		}
	}
}

func (c *Client) poll(ctx context.Context, request string, limit time.Duration) (end reply) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	select {
	case c.polls <- struct{}{}:
		defer func() { <-c.polls }()
		end.problem = c.attempt(limited, message{target: path("requests", request)}, limit, &end.Answer)
	case <-limited.Done():
		end.problem = unsent("all connections for polls are in use")
	}
	return end
}

// An End is how one request of a batch ended: with its Answer, unless Err is set.
type End struct {
	Answer
	Err error
}

// Batch sends many requests, which run in no set order. It lists how each ended, in the order given.
func (c *Client) Batch(ctx context.Context, requests []Request) []End {
	ends, next := make([]End, len(requests)), make(chan int, len(requests))
	for index := range requests {
		next <- index
	}
	close(next)
	var senders sync.WaitGroup
	for count := 0; count < len(requests) && count < batchWindow; count++ {
		senders.Add(1)
		go func() {
			defer senders.Done()
			for index := range next {
				ends[index].Answer, ends[index].Err = c.Send(ctx, requests[index])
			}
		}()
	}
	senders.Wait()
	return ends
}

// Wait polls until the saved call with this Receipt.Request has ended.
func (c *Client) Wait(ctx context.Context, request string) (answer Answer, err error) {
	err = c.retry(ctx, &effort{mayBeSaved: true}, message{target: path("requests", request)}, attemptLimit, &answer)
	return answer, err
}

// LookUp returns the answer to the call that had a key, however long ago, or nil if there was none.
// It runs nothing. An error that is Refused or Unknown says nothing of the call.
func (c *Client) LookUp(ctx context.Context, actorType, id, key string) (*Answer, error) {
	var answer Answer
	err := c.retry(ctx, &effort{mayBeSaved: true}, message{target: path("keys", actorType, id, key)}, attemptLimit, &answer)
	var ended *Error
	if errors.As(err, &ended) && ended.Problem.Code == "unknown_request" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &answer, nil
}

// Cancel cancels a saved call, and returns once that has been undone. It is refused with too_late if
// the call goes on, and with already_ended if that has ended otherwise.
func (c *Client) Cancel(ctx context.Context, request string) error {
	return c.command(ctx, path("requests", request, "cancel"), `{}`, &struct{}{})
}

// A Snapshot is a consistent cut through all kernels. At a close, no trade was open.
type Snapshot struct {
	ID     string `json:"id"`
	TimeMs uint64 `json:"time_ms"`
	Close  bool   `json:"close"`
}

// TakeSnapshot takes a snapshot, or a close.
func (c *Client) TakeSnapshot(ctx context.Context, isClose bool) (snapshot Snapshot, err error) {
	err = c.command(ctx, path("snapshots"), fmt.Sprintf(`{"close":%t}`, isClose), &snapshot)
	return snapshot, err
}

// Trace returns every delivery that a request caused, as `crank trace --json` gives it. It is for auditors.
func (c *Client) Trace(ctx context.Context, request string) (trace json.RawMessage, err error) {
	err = c.retry(ctx, &effort{}, message{target: path("history", "traces", request)}, replayLimit, &trace)
	return trace, err
}

func (c *Client) command(ctx context.Context, target, order string, into any) error {
	headers := map[string]string{"Idempotency-Key": NewKey(), "Content-Type": "application/json"}
	return c.retry(ctx, &effort{hasEffect: true}, message{target, []byte(order), headers}, attemptLimit, into)
}

func (c *Client) retry(ctx context.Context, effort *effort, m message, longest time.Duration, into any) error {
	effort.begin(ctx, c.patience)
	for {
		problem := c.attempt(ctx, m, effort.limit(longest, c.hasOtherNodes()), into)
		if problem == nil {
			return nil
		}
		if err := effort.pause(ctx, problem); err != nil {
			return err
		}
	}
}

func (c *Client) attempt(ctx context.Context, m message, limit time.Duration, into any) (problem *Problem) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if problem := c.transport.nodes.await(limited, limit); problem != nil {
		return problem
	}
	url, cluster := c.transport.nodes.choose()
	defer func() {
		if problem != nil && ctx.Err() != context.Canceled {
			c.transport.nodes.blame(url, problem)
		}
	}()
	wait := time.Duration(0)
	if m.body != nil {
		wait = limit * 4 / 5
	}
	response, problem := c.transport.exchange(limited, url, cluster, m, wait)
	if problem != nil {
		return problem
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return unanswered("%s: %v", url, err)
	}
	var saved Receipt
	if response.StatusCode == 202 && decodeReply(body, &saved) == nil {
		return running(saved.Request)
	}
	return decodeReply(body, into)
}

func (c *Client) hasOtherNodes() bool { return len(c.transport.nodes.urls) > 1 }

// path also escapes dots, so that an id of ".." is not taken for a step up.
func path(segments ...string) string {
	text := "/v1"
	for _, segment := range segments {
		text += "/" + strings.NewReplacer("+", "%20", ".", "%2E").Replace(url.QueryEscape(segment))
	}
	return text
}
