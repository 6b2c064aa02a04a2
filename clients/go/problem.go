package crankworks

import (
	"encoding/json"
	"fmt"
)

// An Outcome says what became of a request that has no result.
type Outcome string

const (
	Refused Outcome = "refused" // It had no effect, and never will.
	Failed  Outcome = "failed"  // It ran, and left only what its code chose to keep. See Problem.Compensated.
	Stalled Outcome = "stalled" // It failed midway, and waits for an operator.
	Revoked Outcome = "revoked" // It was confirmed once, and a forced recovery took it back.
	Unknown Outcome = "unknown" // It may have been saved. Send it again with the same key.
)

// An Error is a request that ended without a result.
type Error struct {
	// Outcome counts all attempts. Decide by this one, and not by the Problem's.
	Outcome Outcome
	// Key is a call's key.
	Key string
	// Problem is what the last attempt was told. Its Request names a call that is known to be saved.
	Problem Problem
	cause   error
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%s): %s", e.Outcome, e.Problem.Code, e.Problem.Detail)
}

// Unwrap returns the context's error, if that is what ended the request.
func (e *Error) Unwrap() error { return e.cause }

// A Problem is what one attempt was told.
type Problem struct {
	Receipt
	// Status is 0 if no node said anything.
	Status  int     `json:"status"`
	Code    string  `json:"code"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
	// Compensated goes with Failed: a workflow's own undos took its effects back, which no node can check.
	Compensated bool `json:"compensated"`
}

// isTransient reports whether another attempt may fare better.
func (p *Problem) isTransient() bool {
	isUnknown := p.Outcome == Unknown && p.Status != 401
	return isUnknown || p.Status == 0 || p.isBusy() || p.Code == "wrong_cluster"
}

func (p *Problem) isBusy() bool { return p.Status == 429 || p.Status == 503 }

func (p *Problem) hasCode(codes ...string) bool {
	for _, code := range codes {
		if p.Code == code {
			return true
		}
	}
	return false
}

func unsent(format string, values ...any) *Problem {
	return &Problem{Code: "unreachable", Outcome: Refused, Detail: fmt.Sprintf(format, values...)}
}

func unanswered(format string, values ...any) *Problem {
	return &Problem{Code: "unanswered", Outcome: Unknown, Detail: fmt.Sprintf(format, values...)}
}

func running(request string) *Problem {
	detail := fmt.Sprintf("request %s is saved, and has not ended", request)
	return &Problem{Receipt: Receipt{Request: request}, Status: 202, Code: "running", Outcome: Unknown, Detail: detail}
}

// problemIn reads an error. One that names no outcome is a proxy's, which cannot know what the node did.
func problemIn(text []byte, isProxied bool) *Problem {
	var problem Problem
	if json.Unmarshal(text, &problem) != nil {
		problem.Outcome = ""
	}
	switch problem.Outcome {
	case Refused, Failed, Stalled, Revoked, Unknown:
	default:
		return unanswered("an error that is not a node's: %.200q", text)
	}
	// A proxy may have sent the request to another node first. These refusals speak only for one copy.
	if isProxied && (problem.isBusy() || problem.hasCode("wrong_cluster", "token_expired", "token_revoked")) {
		problem.Outcome = Unknown
	}
	return &problem
}
