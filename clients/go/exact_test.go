package crankworks

import (
	"math/big"
	"reflect"
	"testing"
)

func TestAValueIsDecodedExactlyOrNotAtAll(t *testing.T) {
	type Inner struct{ Rate float64 }
	type priced struct {
		Inner
		Amount uint64
		Rates  map[string][]*float32 `json:"all_rates"`
	}
	for _, each := range []struct {
		text string
		into any
		fits bool
	}{
		{`9007199254740992`, new(float64), true},
		{`9007199254740993`, new(float64), false},
		{`9007199254740993`, new(any), true},
		{`340282366920938463463374607431768211455`, new(big.Int), true},
		{`0.1`, new(float32), true},
		{`1e-60`, new(float32), false},
		{`0.0e-60`, new(float32), true},
		{`200`, new(int8), false},
		{`{"amount": 9007199254740993, "rate": 9007199254740992.0, "more": 1}`, new(priced), true},
		{`{"rate": -9007199254740993}`, new(priced), false},
		{`{"all_rates": {"a": [null, 16777216]}}`, new(priced), true},
		{`{"all_rates": {"a": [null, 16777217]}}`, new(priced), false},
		{`{"amount": null}`, new(priced), false},
		{`null`, new(*uint64), true},
		{`[1, 2, 3]`, new([2]int), false},
	} {
		text := []byte(each.text)
		for _, err := range []error{Answer{Result: text}.Decode(each.into), Event{Data: text}.Decode(each.into)} {
			if (err == nil) != each.fits {
				t.Errorf("%s into %T: %v", text, each.into, err)
			}
		}
	}
}

func TestNothingOfAnEarlierValueIsKept(t *testing.T) {
	type order struct {
		Memo string
		Legs map[string]int
	}
	got := order{Memo: "earlier", Legs: map[string]int{"a": 1}}
	if err := (Event{Data: []byte(`{"memo": null, "legs": {"b": 2}}`)}).Decode(&got); err != nil {
		t.Fatal(err)
	}
	if want := (order{Legs: map[string]int{"b": 2}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestAValueThatJSONCannotHoldIsAnError(t *testing.T) {
	var into any
	null, infinity := []byte("null"), "f97c00"
	if (Event{Data: null, CBORHex: infinity}).Decode(&into) == nil || (Answer{Result: null, ResultCBOR: infinity}).Decode(&into) == nil {
		t.Error("the null that stands in for it was decoded")
	}
}
