package backbone

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestAQuickenedConnIsAnOrdinaryOne(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer ln.Close()
	near, err := net.Dial("tcp", ln.Addr().String())
	must(err)
	far, err := ln.Accept()
	must(err)
	near, far = quicken(near), quicken(far)
	defer far.Close()

	must(far.SetReadDeadline(time.Now()))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past its deadline, Read says %v", err)
	}
	must(far.SetReadDeadline(time.Time{}))

	sent, wrote := make([]byte, 32<<20), make(chan error, 1) // more than the kernel takes at once
	rand.Read(sent)
	go func() {
		_, err := near.Write(sent)
		wrote <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(far)
	if must(errors.Join(err, <-wrote)); !bytes.Equal(got, sent) {
		t.Errorf("%d bytes arrived, and they are not the %d that were sent", len(got), len(sent))
	}
	if _, err := near.Write([]byte{0}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, Write says %v", err)
	}
}
