package firewall

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// afterNAT lets the rule see a container's datagram with the host's address.
const afterNAT nftables.ChainPriority = 300

const ipHeader, udpHeader = 20, 8

// Datagrams are the UDP from an IPv4 address to a port that carries at least Size bytes.
type Datagrams struct {
	From       netip.Addr
	Port, Size uint16
}

// Drop keeps them from leaving by these links, and takes its rules off any other. Each
// link has a table in nftables, and a rule in the legacy raw table that a flush spares.
func (d Datagrams) Drop(links []net.Interface) error {
	removed, err := d.removeTables(links)
	if len(links) == 0 && !removed {
		return nil // this host may have no firewall at all
	}
	var want chains
	for _, link := range links {
		err = errors.Join(err, d.addTable(link.Index))
		want[output] = append(want[output], d.legacyRule(link.Name))
	}
	_, legacyErr := ipv4.keep(isLinkRule, want)
	return errors.Join(err, legacyErr)
}

const linkTablePrefix = "relay-link-"

func (d Datagrams) tableName(link int) string {
	return fmt.Sprintf("%s%d-%v", linkTablePrefix, link, d.From)
}

func (d Datagrams) removeTables(except []net.Interface) (removed bool, _ error) {
	var c nftables.Conn
	tables, err := c.ListTablesOfFamily(nftables.TableFamilyIPv4)
	for _, t := range tables {
		if strings.HasPrefix(t.Name, linkTablePrefix) && !slices.ContainsFunc(except, func(l net.Interface) bool { return t.Name == d.tableName(l.Index) }) {
			c.DelTable(t)
			removed = true
		}
	}
	return removed, errors.Join(err, c.Flush())
}

var linkSignature = extension("comment", []byte("relay: forged tunnel packets"), 256)

func isLinkRule(entry []byte) bool { return bytes.HasPrefix(entry[ipv4.entrySize:], linkSignature) }

func (d Datagrams) legacyRule(link string) []byte {
	const sourceMask, outLink, outLinkMask, protocol = 8, 32, 64, 80 // in struct ipt_ip
	const drop = 1<<32 - 1                                           // -NF_DROP - 1
	ranges := func(limits ...uint16) []byte { b, _ := binary.Append(nil, binary.NativeEndian, limits); return b }
	e := ipv4.entry(slices.Concat(linkSignature,
		extension("udp", ranges(0, math.MaxUint16, d.Port, d.Port), 16),
		extension("length", ranges(ipHeader+udpHeader+d.Size, math.MaxUint16), 8)),
		extension("", binary.NativeEndian.AppendUint32(nil, drop), 8))
	copy(e, d.From.AsSlice())
	copy(e[sourceMask:], bytes.Repeat([]byte{0xff}, ipv4.addrSize))
	copy(e[outLink:], link)
	copy(e[outLinkMask:], bytes.Repeat([]byte{0xff}, len(link)+1))
	binary.NativeEndian.PutUint16(e[protocol:], unix.IPPROTO_UDP)
	return e
}

// addTable does nothing if it is there.
func (d Datagrams) addTable(link int) error {
	var c nftables.Conn
	table := &nftables.Table{Name: d.tableName(link), Family: nftables.TableFamilyIPv4}
	chain := &nftables.Chain{Table: table, Name: "postrouting", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRef(afterNAT)}
	if rules, err := c.GetRules(table, chain); len(rules) > 0 {
		return nil
	} else if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("read the table ip %s: %w", table.Name, err)
	}
	c.AddTable(table)
	c.AddChain(chain)
	c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyOIF, Register: 1},
		&expr.Cmp{Register: 1, Data: binaryutil.NativeEndian.PutUint32(uint32(link))},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 4, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: d.From.AsSlice()},
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
		&expr.Cmp{Register: 1, Data: binaryutil.BigEndian.PutUint16(d.Port)},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 4, Len: 2, DestRegister: 1},
		&expr.Cmp{Op: expr.CmpOpGte, Register: 1, Data: binaryutil.BigEndian.PutUint16(udpHeader + d.Size)},
		&expr.Counter{},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := c.Flush(); err != nil {
		return fmt.Errorf("add the table ip %s: %w", table.Name, err)
	}
	return nil
}
