package sabotage

import (
	"bufio"
	"errors"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func TestATrapThatNobodyLiftsOutlastsTheCollector(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	const socket = "agent"
	ln, err := net.Listen("unix", controlPath(socket))
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	sprung := make(chan error)
	go func() {
		trap, err := Set(socket, Order{Hang: true})
		if err == nil {
			<-trap.Sprung()
		}
		sprung <- err
	}()
	agent, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer agent.Close()
	_, _ = bufio.NewReader(agent).ReadString('\n')
	_, _ = agent.Write([]byte("\x00[]")) // it has the order, and has reached the point
	if err := <-sprung; err != nil {
		t.Fatal(err)
	}
	for range 5 {
		runtime.GC()
		_ = agent.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		if _, err := agent.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the trap was lifted:", err)
		}
	}
}
