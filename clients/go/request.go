package crankworks

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"time"
	"unicode/utf8"
)

// A Request is a Call or a Read.
type Request interface {
	members() (members, *effort)
}

// A Call takes effect at most once for each key.
type Call struct {
	Type, ID, Method string
	// Args is whatever encoding/json can write. Give bytes as Bytes.
	Args any
	// Key is a new one for each send if it is left empty.
	Key string
	// Traceparent is the W3C context of the caller's span, if the call is to be part of its trace.
	Traceparent string
}

// A Read reads a view.
type Read struct {
	Type, ID, View string
	Args           any
	// MinBatch lets any replica that has reached that batch answer. At 0, the read is linearizable.
	MinBatch uint64
}

// members is a line of /v1/batch.
type members struct {
	Type        string `json:"type"`
	ID          string `json:"id"`
	Method      string `json:"method,omitempty"`
	View        string `json:"view,omitempty"`
	Args        any    `json:"args,omitempty"`
	Key         string `json:"key,omitempty"`
	Async       bool   `json:"async,omitempty"`
	MinBatch    uint64 `json:"min_batch,omitempty"`
	Traceparent string `json:"traceparent,omitempty"`
}

func (c Call) members() (members, *effort) {
	attempts := &effort{key: c.Key, hasEffect: true, mayHaveOthers: c.Key != ""}
	if c.Key == "" {
		attempts.key = NewKey()
	}
	return members{Type: c.Type, ID: c.ID, Method: c.Method, Args: c.Args, Key: attempts.key, Traceparent: c.Traceparent}, attempts
}

func (r Read) members() (members, *effort) {
	return members{Type: r.Type, ID: r.ID, View: r.View, Args: r.Args, MinBatch: r.MinBatch}, &effort{}
}

func (m members) encode() ([]byte, *Problem) {
	// Escapes for HTML would make text up to six times as large.
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(m)
	if err == nil {
		err = checkUnaltered(reflect.ValueOf(m))
	}
	if err != nil {
		return nil, &Problem{Status: 400, Code: "bad_json", Outcome: Refused, Detail: err.Error()}
	}
	return bytes.TrimSpace(text.Bytes()), nil
}

var marshaler = reflect.TypeOf((*json.Marshaler)(nil)).Elem()

// checkUnaltered finds what encoding/json would turn into another value without saying so.
func checkUnaltered(value reflect.Value) (err error) {
	if !value.IsValid() || value.Type().Implements(marshaler) {
		return nil
	}
	if value.CanAddr() && value.Addr().Type().Implements(marshaler) {
		return nil
	}
	switch value.Kind() {
	case reflect.String:
		if !utf8.ValidString(value.String()) {
			return fmt.Errorf("%.40q is not UTF-8", value.String())
		}
	case reflect.Interface, reflect.Pointer:
		return checkUnaltered(value.Elem())
	case reflect.Struct:
		for i := 0; i < value.NumField() && err == nil; i++ {
			if field := value.Type().Field(i); (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" {
				err = checkUnaltered(value.Field(i))
			}
		}
	case reflect.Map:
		for entry := value.MapRange(); err == nil && entry.Next(); {
			if err = checkUnaltered(entry.Key()); err == nil {
				err = checkUnaltered(entry.Value())
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8 {
			return errors.New("a []byte would be sent as the text of its base64; use crankworks.Bytes")
		}
		for i := 0; i < value.Len() && err == nil; i++ {
			err = checkUnaltered(value.Index(i))
		}
	}
	return err
}

// Bytes is written as an array of numbers, which is how actors take bytes.
type Bytes []byte

// MarshalJSON implements json.Marshaler.
func (b Bytes) MarshalJSON() ([]byte, error) {
	numbers := make([]uint16, len(b))
	for i, number := range b {
		numbers[i] = uint16(number)
	}
	return json.Marshal(numbers)
}

// NewKey returns a UUIDv7. It carries its age, so once it is forgotten it is refused, and never applied again.
func NewKey() string {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	if _, err := rand.Read(id[6:]); err != nil {
		panic(err)
	}
	id[6], id[8] = 0x70|id[6]&0x0f, 0x80|id[8]&0x3f
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}
