package reach

import (
	"context"
	"net"
	"testing"
)

func listen(t *testing.T) net.Listener {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	return ln
}

func TestABackendSeesNothingOfAKnock(t *testing.T) {
	ln := listen(t)
	if err := Knock(ln.Addr().String())(t.Context()); err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	first, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if first.RemoteAddr().String() != client.LocalAddr().String() {
		t.Error("it accepted the knock")
	}
}

func TestTheAgentIsToldWhenTheLastBackendGoes(t *testing.T) {
	ln, told := listen(t), make(chan bool)
	silent := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	go new(Watcher).watch(t.Context(), func(reaches *bool) {
		select {
		case told <- *reaches:
		case <-t.Context().Done():
		}
	}, []Check{silent, Knock(ln.Addr().String())})
	if <-told {
		t.Error("it claimed a backend before it had checked")
	}
	if !<-told {
		t.Error("a silent backend hid one that answers")
	}
	ln.Close()
	<-told // that check may have been under way
	if <-told {
		t.Error("it still claims a backend")
	}
}
