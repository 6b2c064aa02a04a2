package crankworks

import (
	"context"
	"math"
	"math/rand"
	"time"
)

const (
	// Nodes answer everything within ten seconds by default, so an attempt this old has been lost.
	attemptLimit = 15 * time.Second
	// The same for an answer that takes a replay, for which a node allows itself 30 seconds.
	replayLimit = 35 * time.Second
	// A node that says sooner than this that a call still runs is taken to be full.
	fullWait = time.Second
)

// An effort is all the attempts of one request: whether to make another, and what they come to together.
type effort struct {
	key string
	// hasEffect is false for reads, which are never unknown.
	hasEffect bool
	// mayHaveOthers is set if the caller chose the key, and so may have sent it before.
	mayHaveOthers bool
	mayBeSaved    bool

	patience time.Duration
	// deadline is the context's, if that has one. Otherwise it moves on whenever the call is said to run.
	deadline     time.Time
	isPatient    bool
	attempts     int
	attemptBegan time.Time
	running      *Problem
}

func (e *effort) begin(ctx context.Context, patience time.Duration) *effort {
	deadline, isSet := ctx.Deadline()
	e.attemptBegan, e.patience, e.deadline, e.isPatient = time.Now(), patience, deadline, !isSet
	if e.isPatient {
		e.deadline = e.attemptBegan.Add(patience)
	} else {
		e.patience = time.Until(deadline)
	}
	return e
}

// limit is how long the next attempt may take. A node that falls silent must leave time to try another.
func (e *effort) limit(longest time.Duration, hasOtherNodes bool) time.Duration {
	if hasOtherNodes {
		longest = shorter(longest, e.patience/2)
	}
	return shorter(longest, time.Until(e.deadline))
}

// pause waits until the next attempt is due, or returns the *Error if there is to be none.
func (e *effort) pause(ctx context.Context, problem *Problem) error {
	now := time.Now()
	e.attempts++
	e.mayBeSaved = e.mayBeSaved || (e.hasEffect && problem.Outcome == Unknown)
	if problem.Status == 202 {
		e.running = problem
		if e.isPatient {
			e.deadline = now.Add(e.patience)
		}
	}
	pause := e.backoff(problem, now)
	if !problem.isTransient() || ctx.Err() != nil {
		return e.end(problem, ctx.Err())
	}
	if !now.Add(pause).Before(e.deadline) {
		return e.end(problem, context.DeadlineExceeded)
	}
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case e.attemptBegan = <-timer.C:
		return nil
	case <-ctx.Done():
		return e.end(problem, ctx.Err())
	}
}

// backoff is short after most problems, since an election is soon over. Overload is what retries prolong.
func (e *effort) backoff(problem *Problem, now time.Time) time.Duration {
	hasWaited := problem.Status == 202 && e.key != ""
	if hasWaited && now.Sub(e.attemptBegan) >= shorter(fullWait, e.patience/4) {
		e.attempts = 0
		return 0
	}
	first, last := 8*time.Millisecond, time.Second
	if hasWaited || problem.Status == 429 || (problem.Status == 504 && problem.Code == "timeout") {
		first, last = 400*time.Millisecond, 4*time.Second
	}
	longest := math.Min(float64(last), float64(first)*math.Pow(1.5, float64(e.attempts-1)))
	return time.Duration(longest * (1 + rand.Float64()) / 2)
}

func (e *effort) end(last *Problem, cause error) *Error {
	problem := *last
	if e.running != nil && problem.isTransient() {
		problem = *e.running
	} else if e.running != nil {
		problem.Request = e.running.Request
	}
	// A kernel looks the key up before it reads the argument, so these hold for every attempt, whoever made it.
	isRefusedAlways := problem.hasCode("bad_json", "bad_argument", "key_conflict")
	outcome := Refused
	switch {
	case problem.Outcome != Refused && problem.Outcome != Unknown, problem.hasCode("too_late", "already_ended"):
		outcome = problem.Outcome
	case e.mayBeSaved, e.mayHaveOthers && !isRefusedAlways:
		outcome = Unknown
	}
	return &Error{Outcome: outcome, Key: e.key, Problem: problem, cause: cause}
}

func shorter(a, b time.Duration) time.Duration {
	if a < b {
		return a
	}
	return b
}
