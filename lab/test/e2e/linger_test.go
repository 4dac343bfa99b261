package e2e

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// lingering returns a connection on gw1 whose last close would wait for an hour.
func (f fleet) lingering() (conn *net.TCPConn) {
	deaf := f.listenAs(mallory, "gw1", "127.0.0.1:0")
	f.as(mallory, "gw1", func() (err error) { conn, err = net.DialTCP("tcp", nil, deaf.Addr().(*net.TCPAddr)); return err })
	for unix.Send(descriptor(conn), make([]byte, 1<<20), unix.MSG_DONTWAIT) == nil {
	}
	check(f.t, conn.SetLinger(3600))
	return conn
}

func TestALingeringSocketHoldsUpNobody(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 10)
	var link *net.UnixConn
	f.as(mallory, "gw1", func() (err error) {
		link, err = net.DialUnix("unix", nil, &net.UnixAddr{Name: must(f.AgentSocket("gw1"))})
		return err
	})
	defer link.Close()
	check(t, wl.SendFirst(link, &wl.Message{Body: &wl.Message_Hello{Hello: &wl.Hello{Version: 1, Port: 7100}}}, wl.NoFD))
	for range 3 {
		conn := f.lingering()
		body := must(proto.Marshal(&wl.Message{Body: &wl.Message_Yielded{Yielded: &wl.Yielded{Handoff: 1, Socket: cookie(conn)}}}))
		_, _, err := link.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(len(body))), unix.UnixRights(descriptor(conn)), nil)
		check(t, err)
		conn.Close() // before the message is whole, so the agent's descriptor is the last
		must(link.Write(body))
	}
	check(t, link.SetReadDeadline(time.Now().Add(time.Minute)))
	liar := intruder{f, wl.New(link)}
	defer liar.Close()
	if !liar.wasHeard() {
		t.Fatal("the agent did not read to the end")
	}
	if p := f.operate("drain", "gw1"); p.Moved != 10 {
		t.Fatalf("the drain: %+v", p)
	}
	clients.Check()
}
