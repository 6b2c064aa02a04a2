package crankworks

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestAFeedGoesOnWithARenewedToken(t *testing.T) {
	var streams atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/healthz" && streams.Add(1) == 1 {
			fmt.Fprint(out, "id: c\n\nevent: error\n"+`data: {"status":401,"code":"token_expired","outcome":"refused"}`+"\n\n")
		} else {
			fmt.Fprint(out, ": end\n\n")
		}
	}))
	defer node.Close()
	client, _ := New(Config{URLs: []string{node.URL}, Token: func() string { return fmt.Sprint(streams.Load()) }})
	if err := client.Follow(context.Background(), Feed{Type: "t", ID: "i"}, nil); err != nil {
		t.Error(err)
	}
}
