package crankworks

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"strings"
)

var unmarshaler = reflect.TypeOf((*json.Unmarshaler)(nil)).Elem()

// decodeValue stores an actor's value in place of all that was there, unless JSON could not hold it or the type would alter it.
func decodeValue(text []byte, cborHex string, into any) error {
	if cborHex != "" {
		return fmt.Errorf("JSON cannot hold this value; its CBOR is in ResultCBOR or CBORHex")
	}
	var value any
	if err := decodeNumbers(text, &value); err != nil {
		return err
	}
	target := reflect.ValueOf(into)
	if target.Kind() != reflect.Pointer || target.IsNil() {
		return &json.InvalidUnmarshalError{Type: reflect.TypeOf(into)}
	}
	// encoding/json decodes into the pointer that an interface holds.
	if held := target.Elem(); held.Kind() == reflect.Interface && held.Elem().Kind() == reflect.Pointer && !held.Elem().IsNil() && held.Elem().Type() != target.Type() {
		target = held.Elem()
	}
	if err := checkFit(value, target.Type().Elem()); err != nil {
		return err
	}
	fresh := reflect.New(target.Type().Elem())
	if err := decodeNumbers(text, fresh.Interface()); err != nil {
		return err
	}
	target.Elem().Set(fresh.Elem())
	return nil
}

func decodeNumbers(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

// checkFit finds what encoding/json would alter in silence: an integer that a float rounds, a fraction
// that it takes for zero, a null that leaves a number as it was, and a list that an array cuts or pads.
func checkFit(value any, kind reflect.Type) error {
	for value != nil && kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	if reflect.PointerTo(kind).Implements(unmarshaler) {
		return nil
	}
	switch value := value.(type) {
	case nil:
		if kind.Kind() >= reflect.Bool && kind.Kind() <= reflect.Float64 {
			return fmt.Errorf("null does not fit a %s; use a pointer", kind)
		}
	case json.Number:
		if isRounded(value, kind.Kind()) {
			return fmt.Errorf("%s does not fit a %s", value, kind)
		}
	case []any:
		if kind.Kind() == reflect.Array && kind.Len() != len(value) {
			return fmt.Errorf("a list of %d does not fit a %s", len(value), kind)
		}
		for _, item := range value {
			if kind.Kind() == reflect.Array || kind.Kind() == reflect.Slice {
				if err := checkFit(item, kind.Elem()); err != nil {
					return err
				}
			}
		}
	case map[string]any:
		for name, member := range value {
			if memberKind := kindOfMember(kind, name); memberKind != nil {
				if err := checkFit(member, memberKind); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return nil
}

func isRounded(number json.Number, kind reflect.Kind) bool {
	if kind != reflect.Float32 && kind != reflect.Float64 {
		return false
	}
	integer, isInteger := new(big.Int).SetString(string(number), 10)
	if !isInteger {
		digits, _, _ := strings.Cut(strings.ToLower(string(number)), "e")
		nearest, _ := number.Float64()
		isZero := nearest == 0 || kind == reflect.Float32 && float32(nearest) == 0
		return isZero && strings.ContainsAny(digits, "123456789")
	}
	_, accuracy := new(big.Float).SetInt(integer).Float64()
	if kind == reflect.Float32 {
		_, accuracy = new(big.Float).SetInt(integer).Float32()
	}
	return accuracy != big.Exact
}

// kindOfMember is the type in which encoding/json stores an object's member, or nil if it stores none.
func kindOfMember(kind reflect.Type, name string) (found reflect.Type) {
	if kind.Kind() == reflect.Map {
		return kind.Elem()
	} else if kind.Kind() != reflect.Struct {
		return nil
	}
	for _, field := range reflect.VisibleFields(kind) {
		own, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if own == "" && !field.Anonymous {
			own = field.Name
		}
		if !field.IsExported() || own == "" {
			continue
		} else if own == name {
			return field.Type
		} else if found == nil && strings.EqualFold(own, name) {
			found = field.Type
		}
	}
	return found
}
