package crankworks

import (
	"encoding/json"
	"math"
	"regexp"
	"strings"
	"testing"
)

func TestWhatJSONWouldAlterIsRefused(t *testing.T) {
	type nested struct{ Inner map[string]any }
	for _, call := range []Call{
		{ID: "\xff"}, {Key: "\xff"}, {Args: math.NaN()}, {Args: []byte{1}},
		{Args: &nested{map[string]any{"a": []string{"\xff"}}}}, {Args: map[string]int{"\xff": 1}},
	} {
		members, _ := call.members()
		if text, problem := members.encode(); problem == nil {
			t.Errorf("%#v is sent as %s", call, text)
		}
	}
}

func TestBytesAreSentAsNumbers(t *testing.T) {
	members, _ := Call{Args: []any{Bytes{0, 255}, json.RawMessage(`{}`)}}.members()
	if text, problem := members.encode(); !strings.Contains(string(text), `"args":[[0,255],{}]`) {
		t.Errorf("%s, %v", text, problem)
	}
}

func TestAKeyIsAUUIDv7(t *testing.T) {
	form := regexp.MustCompile(`^0[0-9a-f]{7}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	if key := NewKey(); !form.MatchString(key) || key == NewKey() {
		t.Error(key)
	}
}

func TestANumberThatDoesNotFitIsAnError(t *testing.T) {
	var signed int64
	if (Answer{Result: []byte("18446744073709551615")}).Decode(&signed) == nil {
		t.Error(signed)
	}
}

func TestTextIsSentNoLargerThanItIs(t *testing.T) {
	if text, _ := (members{Args: "<&>"}).encode(); !strings.Contains(string(text), `"<&>"`) {
		t.Errorf("it is sent as %s", text)
	}
}
