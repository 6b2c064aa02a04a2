package crankworks

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"
	"time"
)

func TestAClientKeepsToItsSiteAndReturnsToIt(t *testing.T) {
	keepsToItsSite(t, "near1", "far1", "near2", "far2")
	keepsToItsSite(t, "dead", "near1", "far1", "near2", "far2")
}

func keepsToItsSite(t *testing.T, urls ...string) {
	var serves atomic.Bool
	n := newNodes(urls, func(url, target string) (identity, *Problem) {
		if url == "dead" || target == "/readyz" && !serves.Load() {
			return identity{}, unsent("not yet")
		}
		return identity{"a", url[:len(url)-1]}, nil
	})
	if problem := n.await(context.Background(), time.Hour); problem != nil {
		t.Fatal(problem)
	}
	var asked []string
	for range [3]int{} {
		url, _ := n.choose()
		asked = append(asked, url[:len(url)-1])
		n.blame(url, unanswered("down"))
	}
	if !reflect.DeepEqual(asked, []string{"near", "near", "far"}) {
		t.Fatal(asked)
	}
	serves.Store(true)
	for url := "far1"; url[0] == 'f'; time.Sleep(time.Millisecond) {
		url, _ = n.choose()
	}
}

func TestAClientThatStartsWithoutItsSiteGoesThereLater(t *testing.T) {
	n := newNodes([]string{"near1", "far1"}, func(url, target string) (identity, *Problem) {
		if url == "near1" && target == "/healthz" {
			return identity{}, unsent("not yet")
		}
		return identity{"a", url[:len(url)-1]}, nil
	})
	if problem := n.await(context.Background(), time.Hour); problem != nil {
		t.Fatal(problem)
	}
	for url := "far1"; url[0] == 'f'; time.Sleep(time.Millisecond) {
		url, _ = n.choose()
	}
}
