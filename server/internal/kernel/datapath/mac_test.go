package datapath

import "testing"

func TestAHostHearsItselfAfterItsMACAddressChanges(t *testing.T) {
	h := loneHost(t, gateAddr)
	h.openFront()
	h.IP("link set eth0 address 02:00:00:00:be:ef")
	var p *Pinger
	h.Do(func() (err error) { p, err = OpenPinger(gateAddr, layout); return err })
	defer p.Close()
	await(t, "an answer", func() bool { p.Ping(gateAddr); return len(p.Answers()) > 0 })
}
