package crankworks

import "encoding/json"

// A Receipt is a place in a kernel's history. A call's also names the request and the batch's hash.
type Receipt struct {
	Kernel  uint32 `json:"kernel"`
	Batch   uint64 `json:"batch"`
	Request string `json:"request,omitempty"`
	Hash    string `json:"hash,omitempty"`
}

// An Answer is a call or read that succeeded.
type Answer struct {
	Receipt
	// Result is the JSON as the node wrote it, so no integer has been rounded.
	Result json.RawMessage `json:"result"`
	// ResultCBOR has the result's bytes in hex, if JSON cannot hold it.
	ResultCBOR string `json:"result_cbor,omitempty"`
	// Batches is only for a read of a split actor: the batch that it reflects of each kernel.
	Batches []Receipt `json:"batches,omitempty"`
}

// Decode stores the result in the value that into points to. It is an error if that would alter it,
// as with a number that does not fit. One that is stored in an interface is a json.Number.
func (a Answer) Decode(into any) error { return decodeValue(a.Result, a.ResultCBOR, into) }

// decodeReply reads what a node has said. Anything else leaves the attempt unanswered.
func decodeReply(text []byte, into any) *Problem {
	if json.Unmarshal(text, into) != nil {
		return unanswered("this is no answer of a node's: %.200q", text)
	}
	return nil
}
