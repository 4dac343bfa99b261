package firewall

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// afterNAT lets the rule see a container's datagram with the host's address.
const afterNAT nftables.ChainPriority = 300

// DropDatagrams keeps UDP from an IPv4 address to a port from leaving by a link, if it carries at least
// size bytes. The rule has a table of its own, and is added only if it is missing.
func DropDatagrams(link uint32, from netip.Addr, port, size uint16) error {
	var c nftables.Conn
	table := &nftables.Table{Name: fmt.Sprintf("relay-link-%d-%v", link, from), Family: nftables.TableFamilyIPv4}
	chain := &nftables.Chain{Table: table, Name: "postrouting", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRef(afterNAT)}
	if rules, err := c.GetRules(table, chain); len(rules) > 0 {
		return nil
	} else if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("read the table ip %s: %w", table.Name, err)
	}
	const udpHeader = 8
	c.AddTable(table)
	c.AddChain(chain)
	c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyOIF, Register: 1},
		&expr.Cmp{Register: 1, Data: binaryutil.NativeEndian.PutUint32(link)},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 4, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: from.AsSlice()},
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: binaryutil.BigEndian.PutUint16(port)},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 4, Len: 2, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpGte, Register: 1, Data: binaryutil.BigEndian.PutUint16(udpHeader + size)},
		&expr.Counter{},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := c.Flush(); err != nil {
		return fmt.Errorf("add the table ip %s: %w", table.Name, err)
	}
	return nil
}
