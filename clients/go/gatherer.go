package crankworks

import (
	"bufio"
	"context"
	"io"
	"strconv"
	"sync"
	"time"
)

const (
	// A node allows each principal 256 connections.
	exchangesMax = 64
	// With this many under way, a line waits a moment for others to share its exchange.
	exchangesAtOnce = 8
	linger          = 500 * time.Microsecond
	// How long a node may keep a line waiting while connections are short. It then says that the call runs.
	crowdedWait = 2 * time.Second
	// A node stops reading while its answers go unread. So a body is no more than sockets hold,
	// unless it is a single line.
	bodyBytesMax = 64 << 10
	// Few larger calls share a body, so they could keep every connection for as long as they run. One
	// that has had to wait this long for a connection asks only to be saved, and is then polled for.
	smallLineBytes = 1 << 10
	queueLimit     = 500 * time.Millisecond
)

// A gatherer sends calls and reads as lines of /v1/batch. Those that come together share an
// exchange, and each ends as soon as it is answered.
type gatherer struct {
	transport *transport

	mutex     sync.Mutex
	queue     []*line
	exchanges int
	isDue     bool
}

// A line is one attempt of a call or read.
type line struct {
	// text is a JSON object.
	text     []byte
	deadline time.Time
	// hurriedFrom is when it would no longer await its result, or zero.
	hurriedFrom time.Time
	// end has room for the one reply.
	end chan reply
	// The gatherer's mutex guards these. url is empty until the line is sent.
	url         string
	isAbandoned bool
}

func (l *line) isHurried(now time.Time) bool {
	return !l.hurriedFrom.IsZero() && now.After(l.hurriedFrom)
}

// A reply is a line of the response, or the reason for none.
type reply struct {
	Answer
	Index   *int `json:"index"`
	Status  int  `json:"status"`
	problem *Problem
	// wasHurried is set if the line asked only to be saved, since connections were short.
	wasHurried bool
}

// attempt sends a line once. Its reply has the status 200 or 202, or else a problem.
func (g *gatherer) attempt(ctx context.Context, text []byte, awaitsResult bool, limit time.Duration) reply {
	if ctx.Err() != nil {
		return reply{problem: unsent("%v", ctx.Err())}
	}
	l := &line{text: text, deadline: time.Now().Add(limit), end: make(chan reply, 1)}
	if problem := g.transport.nodes.await(ctx, limit); problem != nil {
		return reply{problem: problem}
	}
	if awaitsResult && len(text) > smallLineBytes {
		l.hurriedFrom = time.Now().Add(queueLimit)
	}
	g.mutex.Lock()
	g.queue = append(g.queue, l)
	g.schedule()
	g.mutex.Unlock()

	timer := time.NewTimer(time.Until(l.deadline))
	defer timer.Stop()
	select {
	case end := <-l.end:
		return end
	case <-ctx.Done():
	case <-timer.C:
	}
	g.mutex.Lock()
	url := l.url
	l.isAbandoned = true
	g.mutex.Unlock()
	if url == "" {
		return reply{problem: unsent("all %d connections are in use", exchangesMax)}
	}
	problem := unanswered("%s has not answered", url)
	if ctx.Err() != context.Canceled {
		g.transport.nodes.blame(url, problem)
	}
	return reply{problem: problem}
}

// schedule sees to it that the queue is sent. The caller holds the mutex.
func (g *gatherer) schedule() {
	if g.isDue || len(g.queue) == 0 || g.exchanges == exchangesMax {
		return
	}
	g.isDue = true
	if g.exchanges++; g.exchanges <= exchangesAtOnce {
		go g.send()
	} else {
		time.AfterFunc(linger, g.send)
	}
}

// take removes from the queue what fits one body.
func (g *gatherer) take(url string) (lines []*line, isCrowded bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for size := 0; len(g.queue) > 0; g.queue[0], g.queue = nil, g.queue[1:] {
		if l := g.queue[0]; !l.isAbandoned {
			if size += len(l.text); size > bodyBytesMax && len(lines) > 0 {
				break
			}
			l.url, lines = url, append(lines, l)
		}
	}
	g.isDue = false
	g.schedule()
	return lines, g.exchanges > exchangesMax/2
}

func (g *gatherer) send() {
	url, cluster := g.transport.nodes.choose()
	if lines, isCrowded := g.take(url); len(lines) > 0 {
		problem := g.exchange(url, cluster, lines, isCrowded)
		for _, l := range lines {
			if l != nil {
				g.finish(l, url, reply{problem: problem})
			}
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.exchanges--
	g.schedule()
}

// exchange sets each line that is answered to nil, and returns what became of the rest.
func (g *gatherer) exchange(url, cluster string, lines []*line, isCrowded bool) *Problem {
	var body []byte
	now, longest := time.Now(), time.Duration(0)
	for _, l := range lines {
		left := l.deadline.Sub(now)
		if left > longest {
			longest = left
		}
		if body = append(body, l.text[:len(l.text)-1]...); l.isHurried(now) {
			body = append(body, `,"async":true`...)
		}
		// So a call that outlasts this attempt is still named.
		body = append(body, `,"wait_ms":`...)
		body = append(strconv.AppendUint(body, 1+uint64(left.Abs().Milliseconds())*4/5, 10), "}\n"...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), longest)
	defer cancel()
	if isCrowded {
		longest = shorter(longest, crowdedWait)
	}
	batch := message{target: "/v1/batch", body: body, headers: map[string]string{"Content-Type": "application/x-ndjson"}}
	response, problem := g.transport.exchange(ctx, url, cluster, batch, longest)
	if problem != nil {
		return problem
	}
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; {
		text, err := reader.ReadBytes('\n')
		if err == io.EOF {
			return unanswered("%s ended the stream before it answered", url)
		} else if err != nil {
			return unanswered("%s: %v", url, err)
		}
		var end reply
		if decodeReply(text, &end) != nil || end.Index == nil || uint(*end.Index) >= uint(len(lines)) || lines[*end.Index] == nil {
			return unanswered("this answers no line: %.200q", text)
		}
		if end.Status != 200 && end.Status != 202 {
			end.problem = problemIn(text, isProxied(response))
		}
		end.wasHurried = lines[*end.Index].isHurried(now)
		g.finish(lines[*end.Index], url, end)
		lines[*end.Index] = nil
	}
}

func (g *gatherer) finish(l *line, url string, end reply) {
	if end.problem != nil {
		g.transport.nodes.blame(url, end.problem)
	}
	l.end <- end
}
