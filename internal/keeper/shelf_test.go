//go:build linux

package keeper

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	wl "github.com/tidewater/relay/internal/workerlink"
)

// The first link is never replaced here, as if the agent had crashed before it could be.
func TestTheShelfSaysWhatHasBecomeOfEachSocket(t *testing.T) {
	shelved := make(chan *net.UnixConn, 8)
	s := newSceneWith(t, New(4), func(c *net.UnixConn) error { shelved <- c; return nil })
	var cookies [4]uint64
	for row := range cookies {
		_, cookies[row] = s.copy(uint32(row), Row{Held: true}, "input")
	}
	idle, lent, resumed, released := cookies[0], cookies[1], cookies[2], cookies[3]
	_ = s.worker.Close()
	first, agent := wl.New(<-shelved), <-s.joined
	defer first.Close()
	defer agent.Close()
	for _, cookie := range cookies[1:] {
		_ = agent.Send(&wl.Message{Body: &wl.Message_Yield{Yield: &wl.Yield{Handoff: 7, Socket: cookie}}}, wl.NoFD)
	}
	_ = agent.Send(&wl.Message{Body: &wl.Message_Resume{Resume: &wl.Resume{Handoff: 7, Socket: resumed, Epoch: 9}}}, wl.NoFD)
	_ = agent.Send(&wl.Message{Body: &wl.Message_Release{Release: &wl.Release{Handoff: 7, Socket: released}}}, wl.NoFD)
	second := wl.New(<-shelved)
	defer second.Close()

	for _, link := range []*wl.Link{first, second} {
		m, table, err := link.Receive()
		if err != nil {
			t.Fatal(err)
		}
		next := &listener{Keeper: New(4), keep: m.GetKeep(), beacon: wl.NoFD, sockets: map[uint64]*socket{}}
		next.Moves = func(*wl.Opened) bool { return true }
		err = next.collect(link.Receive, &Table{table})
		wl.CloseDescriptor(table)
		if got := next.sockets; err != nil || len(got) != 3 || got[released] != nil || got[idle].suspended ||
			!got[lent].suspended || got[lent].Handoff != 7 || got[resumed].suspended || got[resumed].Opened.GetEpoch() != 9 {
			t.Errorf("the next agent would have %v: %v", got, err)
		}
		next.close()
	}
}

func TestALinkThatWasNotStoredIsLoggedAndSentAgain(t *testing.T) {
	var log bytes.Buffer
	tries, stored := 0, make(chan struct{})
	l := &listener{Keeper: New(1), keep: &wl.Keep{}, beacon: wl.NoFD}
	defer l.close()
	l.Log = slog.New(slog.NewTextHandler(&log, nil))
	l.Shelf = func(c *net.UnixConn) error {
		_ = c.Close()
		if tries++; tries < 3 {
			return errors.New("too busy")
		}
		close(stored)
		return nil
	}
	l.unshelved = l.openShelf()
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	go func() { <-stored; stop() }()
	l.tendShelf(ctx)
	if tries != 3 || l.unshelved != nil || strings.Count(log.String(), "too busy") != 1 {
		t.Fatalf("%d tries, ending in %v; it logged %q", tries, l.unshelved, &log)
	}
}
