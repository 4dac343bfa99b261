package main

import (
	"bufio"
	"fmt"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func TestAMoveInTheMiddleOfALine(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	go func() { _ = relay.Serve(a, handle) }()
	go func() { _ = relay.Serve(b, handle) }()
	client := f.Dial(a)
	replies := bufio.NewReader(client)

	fmt.Fprint(client, "one\ntw")
	first, _ := replies.ReadString('\n')
	f.Abort(a)
	f.Move(a, b)
	fmt.Fprint(client, "o\n")
	second, _ := replies.ReadString('\n')

	if first+second != "1 one\n2 two\n" {
		t.Fatalf("got %q and %q", first, second)
	}
}
