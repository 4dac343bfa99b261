package edge

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// vanish has a peer's kernel drop all that comes for it.
func vanish(t *testing.T, p peer) {
	raw, _ := p.tcp.SyscallConn()
	check(t, raw.Control(func(fd uintptr) {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		check(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	}))
}

func TestAPeerThatTalksToAVanishedOneGetsItsLastWordsAndAReset(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, gone, talker peer) {
		t.Parallel()
		check(t, talker.tcp.SetReadBuffer(64<<10))
		lastWords := noise(300 << 10)
		send(t, gone, lastWords)
		awaitAcknowledged(t, gone)
		vanish(t, gone)
		send(t, talker, []byte("ping"))
		p := w.here.edge.pairs.all()[0]
		await(t, "the patrol to find it", func() bool {
			p.lookForSilence(time.Second)
			return p.marks.Load() != 0
		})
		expect(t, talker, lastWords)
		expectEnd(t, talker, syscall.ECONNRESET)
		w.awaitEmpty()
	})
}

func TestAPeerThatIsThereIsNeverSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{}).start()
	notReading, idle := w.dial(), w.accept()
	check(t, notReading.tcp.SetReadBuffer(64<<10))
	send(t, idle, noise(300<<10))
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(10 * time.Millisecond) { // for four probes of its window
		if client, backend := w.here.edge.pairs.all()[0].client.socket.Silences(); client+backend > 0 {
			t.Fatal(client, backend)
		}
	}
}

func TestNoPeerIsSilentWhileTheGateKeepsItsSegmentsIn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{}).start()
	client, backend := w.dial(), w.accept()
	carries(t, client, backend)
	vanish(t, client)
	send(t, backend, []byte("ping"))
	p := w.here.edge.pairs.all()[0]
	isSilent := func() bool { silence, _ := p.client.socket.Silences(); return silence > 0 }
	await(t, "its silence", isSilent)
	raw, err := p.client.conn.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		check(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 1<<29|1<<20)) // as the gate does
	}))
	if isSilent() {
		t.Error("a cut of this gateway would end it")
	}
}
