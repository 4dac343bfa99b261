package tcp

import (
	"errors"

	"golang.org/x/sys/unix"
)

// endInTimeWait has the server close first. Its application keeps the Conn.
func (p *pair) endInTimeWait(gateway string) {
	p.Helper()
	check(p, p.server().CloseWrite())
	check(p, errors.Join(p.down.readLast(p.client, 0), p.client.Close()))
	p.reaches(gateway, "TIME-WAIT")
}

func reusedOnSource(a *actor) {
	old := a.dial()
	old.endInTimeWait("gw1")
	check(a, old.server().Close())
	p := old.redial()
	p.exchange(1000)
	a.drain(p)
	p.exchange(1000)
}

func reusedOnTarget(a *actor) {
	old := a.dial()
	old.endInTimeWait("gw1")
	check(a, old.server().Close())
	a.drain()
	if state := old.state("gw1"); state != "" {
		a.Fatalf("the drain left a socket in %s, which would answer for the tuple's next connection", state)
	}
	p := old.redial()
	p.isServedOn("gw2")
	p.exchange(1000)
	a.drain(p)
	p.exchange(1000)

	// The silence that was owed to the old connection must not swallow the new one's reset.
	p.control(p.server(), func(fd int) error {
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	check(a, p.server().Close())
	if err := p.down.readLast(p.client, 0); !errors.Is(err, unix.ECONNRESET) {
		a.Fatalf("the client got %v, want the reset", err)
	}
}

func reusedAsStraggler(a *actor) {
	old := a.dial()
	defer old.server().Stay()()
	d := a.beginDrain()
	eventually(a, "its bucket left", func() bool { return a.gateway("gw2").Buckets == a.status.Buckets })
	old.endInTimeWait("gw1")
	p := old.redial()
	p.isServedOn("gw1")
	p.exchange(1000)
	check(a, old.server().Close())
	<-d.done
	p.isServedOn("gw2")
	p.exchange(1000)
}

func repeatedFIN(a *actor) {
	p := a.dial()
	check(a, p.server().Close())
	check(a, p.down.readLast(p.client, 0))
	p.reaches("gw1", "FIN-WAIT-2")
	hear := p.deafen()
	check(a, p.client.CloseWrite())
	p.reaches("gw1", "TIME-WAIT")
	a.drain()

	hear()
	p.closesCleanly()
}

func (p *pair) closesCleanly() {
	p.reaches(p.from, "")
	p.control(p.client, func(fd int) error {
		failure, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
		if failure != 0 {
			p.Fatalf("the client's FIN was not acknowledged: %v", unix.Errno(failure))
		}
		return err
	})
}
