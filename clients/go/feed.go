package crankworks

import (
	"bufio"
	"context"
	"encoding/json"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// A node says something every ten seconds.
const silenceLimit = 25 * time.Second

// An Event is something that an actor emitted.
type Event struct {
	// Cursor is opaque. Give it as After to go on with the next event.
	Cursor string `json:"cursor"`
	Kernel uint32 `json:"kernel"`
	Batch  uint64 `json:"batch"`
	TimeMs uint64 `json:"time_ms"`
	// Type and ID name the actor that emitted it.
	Type  string          `json:"type"`
	ID    string          `json:"id"`
	Topic string          `json:"topic"`
	Data  json.RawMessage `json:"data"`
	// CBORHex has the data's bytes, if JSON cannot hold it.
	CBORHex string `json:"cbor_hex,omitempty"`
	// Delivery emitted it, and answered Request if that is not empty.
	Delivery string `json:"delivery,omitempty"`
	Request  string `json:"request,omitempty"`
	// Recipients is only in a feed of many actors: those that it is addressed to, as type/id.
	Recipients []string `json:"recipients,omitempty"`
}

// Decode stores the event's data as Answer.Decode stores a result.
func (e Event) Decode(into any) error { return decodeValue(e.Data, e.CBORHex, into) }

// A Feed names the events for one actor, from all kernels.
type Feed struct {
	Type, ID string
	// After is a cursor, a UTC time, "0" or "now". The default is the oldest event that is kept.
	After string
	// Topic leaves out all other topics, unless it is empty.
	Topic string
	// SoFar ends the feed with the latest event.
	SoFar bool
}

// Follow hands over a feed's events, each once and in order, through any number of broken connections.
//
// It returns the first error of handle, nil at the end of a feed that is SoFar, or an *Error if the
// context ends or no node has served it for the client's Patience. The code cursor_expired is final.
func (c *Client) Follow(ctx context.Context, feed Feed, handle func(Event) error) error {
	query := url.Values{"follow": {strconv.FormatBool(!feed.SoFar)}}
	if feed.Topic != "" {
		query.Set("topic", feed.Topic)
	}
	target := path("feeds", feed.Type, feed.ID) + "?" + strings.ReplaceAll(query.Encode(), "+", "%20")
	var attempts *effort
	for cursor, streamsInVain := feed.After, 0; ; {
		stream, token := stream{cursor: cursor, handle: handle}, c.transport.token()
		problem := stream.read(ctx, c.transport, target)
		if problem == nil {
			return stream.err
		}
		if cursor = stream.cursor; stream.hasOpened {
			// A node that stops ends every stream, however well it has served it.
			isStopping := strings.HasPrefix(problem.Detail, "this node is stopping")
			if streamsInVain++; stream.hasServed || isStopping || problem.Status == 0 {
				streamsInVain = 0
			}
			// A single one may have been quiet and well, until just before its end.
			if streamsInVain <= 1 {
				attempts = nil
			}
		}
		// A stream ends with its token, and the program may have a later one.
		if stream.hasOpened && problem.Status == 401 && c.transport.token() != token {
			continue
		}
		if attempts == nil {
			attempts = (&effort{}).begin(context.Background(), c.patience)
		}
		if err := attempts.pause(ctx, problem); err != nil {
			return err
		}
	}
}

// A stream is one connection's server-sent events.
type stream struct {
	// cursor moves only past whole frames, so one that was cut off comes again.
	cursor string
	handle func(Event) error
	// Even a stream that is stuck begins with a frame, so it has served only after an event or a second frame.
	hasOpened, hasServed bool
	// err is what handle returned.
	err error
}

// read returns nil if the feed is complete, or the handler has ended it.
func (s *stream) read(ctx context.Context, t *transport, target string) (problem *Problem) {
	if problem := t.nodes.await(ctx, silenceLimit); problem != nil {
		return problem
	}
	url, cluster := t.nodes.choose()
	defer func() {
		if problem != nil && ctx.Err() == nil {
			t.nodes.blame(url, problem)
		}
	}()
	watched, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silenceLimit, cancel)
	defer watchdog.Stop()
	m := message{target: target}
	if s.cursor != "" {
		m.headers = map[string]string{"Last-Event-ID": s.cursor}
	}
	response, problem := t.exchange(watched, url, cluster, m, 0)
	if problem != nil {
		return problem
	}
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); s.err == nil; {
		watchdog.Reset(silenceLimit)
		fields, err := readFrame(reader)
		watchdog.Stop()
		if err != nil {
			return unanswered("the stream from %s was cut short: %v", url, err)
		} else if fields[""] == "end" {
			return nil
		} else if problem := s.take(fields); problem != nil {
			return problem
		}
	}
	return nil
}

func (s *stream) take(fields map[string]string) *Problem {
	data, hasData := fields["data"]
	if fields["event"] == "error" {
		return problemIn([]byte(data), false)
	}
	s.hasOpened, s.hasServed = true, s.hasOpened || hasData
	if hasData {
		var event Event
		if problem := decodeReply([]byte(data), &event); problem != nil {
			return problem
		}
		s.err = s.handle(event)
	}
	if cursor, isGiven := fields["id"]; isGiven {
		s.cursor = cursor
	}
	return nil
}

// readFrame returns a frame's fields. A comment is the field with no name.
func readFrame(reader *bufio.Reader) (map[string]string, error) {
	for fields := map[string]string{}; ; {
		line, err := reader.ReadString('\n')
		if err != nil || line == "\n" {
			return fields, err
		}
		name, value, _ := strings.Cut(line[:len(line)-1], ":")
		fields[name] = strings.TrimPrefix(value, " ")
	}
}
