package backbone_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

var oddBytes = []string{"\x00", "\t", "\n", "\v", "\f", "\r", " ", "\x7f", "\x85", "\xa0", "\xff", "\u00a0", "\ufffd"}

func TestAnIDIsAnyBytes(t *testing.T) {
	ids := []string{"a", "a\r\nb", "a  b", "x\r\nNats-Msg-Id: a", "Nats-Sequence: 1", fmt.Sprintf("fanout.sha256:%x", sha256.Sum256([]byte("a ")))}
	for _, odd := range oddBytes {
		ids = append(ids, odd, "a"+odd, odd+"a", "a"+odd+"b")
	}
	pubs := numbered(1, len(ids))
	for i, id := range ids {
		pubs[i].ID = id
	}
	onEachSite(t, func(t *testing.T, s *site) {
		client := s.client()
		first := publish(t, client, pubs...)
		if again := publish(t, s.client(), pubs...); !slices.Equal(first, again) || head(t, client) != uint64(len(pubs)) {
			t.Fatalf("%d IDs were published as %v, and then as %v", len(pubs), first, again)
		}
		_, messages := follow(client)
		wantNumbered(t, messages, len(pubs))
	})
}

func TestAnIDThatTheLastReleasePublishedIsKnown(t *testing.T) {
	addr := backbonetest.Start(t, backbone.DefaultRetention)
	nc, err := backbone.Connect(t.Context(), addr)
	check(t, err)
	client := backbone.NewClient(t.Context(), addr)
	for i, id := range []string{"plain", "two words", "\x00\x01\xff"} {
		_, err := nc.RequestMsgWithContext(t.Context(), &nats.Msg{Subject: "fanout.publish", Header: nats.Header{nats.MsgIdHdr: {id}}})
		check(t, err)
		if seqs := publish(t, client, backbone.Publication{ID: id}); !slices.Equal(seqs, []uint64{uint64(i + 1)}) {
			t.Fatalf("%q was repeated as %v", id, seqs)
		}
	}
}

func TestEachPublicationWithNoIDMakesOneMessageThoughItsAnswerIsLost(t *testing.T) {
	addr := backbonetest.Start(t, backbone.DefaultRetention)
	path := backbonetest.NewPath(t, addr)
	direct, flaky := backbone.NewClient(t.Context(), addr), backbone.NewClient(t.Context(), path.Addr())
	_, messages := follow(direct)
	head(t, flaky)
	pubs := numbered(1, 2)
	pubs[0].ID, pubs[1].ID = "", ""

	path.Hold()
	answer := make(chan []uint64)
	go func() { answer <- publish(t, flaky, pubs...) }()
	wantNumbered(t, messages, 2)
	path.Break()
	if seqs := <-answer; !slices.Equal(seqs, []uint64{1, 2}) {
		t.Errorf("published as %v", seqs)
	}
}

// A client that reconnects looks for its latest ID, and ends every subscriber if it finds another.
func TestAClientKnowsItsOddIDAgain(t *testing.T) {
	t.Parallel()
	addr := backbonetest.Start(t, backbone.DefaultRetention)
	path := backbonetest.NewPath(t, addr)
	client := backbone.NewClient(t.Context(), path.Addr())
	_, before := settings(t, addr)
	for _, odd := range append(oddBytes, "") {
		publish(t, client, backbone.Publication{ID: odd})
		path.Break()
	}
	head(t, client)
	if _, after := settings(t, addr); after.Metadata["fanout.identity"] != before.Metadata["fanout.identity"] {
		t.Error("it took the log for one that has lost messages")
	}
}
