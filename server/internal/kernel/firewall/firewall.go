// Package firewall keeps connection tracking away from the VIPs and egress addresses on a gateway.
//
// A connection that moves here has had no handshake here, and is rebuilt from
// forged segments. To conntrack both are invalid, and most firewalls drop that.
// The package acts on the calling thread's network namespace.
package firewall

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Table is the name of Relay's table, in nftables' inet family.
const Table = "relay"

// beforeTracking is ahead of conntrack, and of the "raw" chains in which others may ask for it.
const beforeTracking nftables.ChainPriority = -310

// Untrack installs the table, in place of an earlier one and with no gap.
func Untrack(steered []netip.Prefix) error {
	var c nftables.Conn
	table := c.AddTable(&nftables.Table{Name: Table, Family: nftables.TableFamilyINet})
	c.DelTable(table)
	c.AddTable(table)
	return addRules(&c, table, steered)
}

func addRules(c *nftables.Conn, table *nftables.Table, steered []netip.Prefix) error {
	chain := func(name string, hook *nftables.ChainHook) *nftables.Chain {
		return c.AddChain(&nftables.Chain{Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityRef(beforeTracking)})
	}
	in, out := chain("prerouting", nftables.ChainHookPrerouting), chain("output", nftables.ChainHookOutput)
	for _, prefix := range steered {
		c.AddRule(&nftables.Rule{Table: table, Chain: in, Exprs: notrack(destination, prefix)})
		c.AddRule(&nftables.Rule{Table: table, Chain: out, Exprs: notrack(source, prefix)})
	}
	for _, prefix := range steered { // for the forged segments, which are few
		c.AddRule(&nftables.Rule{Table: table, Chain: out, Exprs: notrack(destination, prefix)})
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("exempt the VIPs from connection tracking (it needs the modules nf_tables and nft_ct): %w", err)
	}
	return nil
}

// Installed reports whether the table is there, with its rules.
func Installed() (bool, error) {
	var c nftables.Conn
	table := &nftables.Table{Name: Table, Family: nftables.TableFamilyINet}
	rules, err := c.GetRules(table, &nftables.Chain{Name: "output"})
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return false, fmt.Errorf("read the table inet %s: %w", Table, err)
	}
	return len(rules) > 0, nil
}

// Restore installs the table if it has gone, as it does when a firewall is
// reloaded with "flush ruleset", and reports whether it had.
func Restore(steered []netip.Prefix) (changed bool, err error) {
	if installed, err := Installed(); installed || err != nil {
		return false, err
	}
	err = Untrack(steered)
	return err == nil, err
}

// Which of an IP header's addresses.
const (
	source      = 0
	destination = 1
)

// notrack's verdict spares a packet the rest of this chain. Other chains still see it.
func notrack(which uint32, prefix netip.Prefix) []expr.Any {
	family, first := byte(unix.NFPROTO_IPV4), uint32(12)
	if prefix.Addr().Is6() {
		family, first = unix.NFPROTO_IPV6, 8
	}
	size := uint32(prefix.Addr().BitLen() / 8)
	rule := []expr.Any{
		&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{family}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: first + which*size, Len: size, DestRegister: 1},
	}
	if !prefix.IsSingleIP() {
		rule = append(rule, &expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: maskOf(prefix), Xor: make([]byte, size)})
	}
	return append(rule, &expr.Cmp{Register: 1, Data: prefix.Addr().AsSlice()}, &expr.Notrack{}, &expr.Verdict{Kind: expr.VerdictAccept})
}

func maskOf(prefix netip.Prefix) []byte {
	return net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())
}
