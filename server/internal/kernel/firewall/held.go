package firewall

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// HeldTable repeats the rules of [Table] where the legacy raw table is missing, or cannot be locked.
// It belongs to a socket, so "flush ruleset" spares it, and it ends with that socket.
//
// Its name ends in a space, which nft prints but does not read. So a saved ruleset names another table,
// which ends with nft itself. If it named this one the kernel would refuse the whole file, and leave no firewall.
const HeldTable = "relay-held "

// A Holder keeps a copy of the rules that "flush ruleset" spares. Its zero value holds nothing yet.
type Holder struct {
	// Lasting is a netfilter socket that outlives this process, or nil. It then owns [HeldTable], and stays the caller's to close.
	Lasting *os.File

	mu   sync.Mutex
	conn *nftables.Conn
	free bool // Lasting is known to own no table
}

// Secure fails unless the host has a place for the copy that outlives this process.
func (h *Holder) Secure(steered []netip.Prefix) error {
	if flushable := Untrack(steered) == nil; !flushable || h.Lasting != nil {
		return nil
	}
	// A lock that is only taken will be free for the next Hold.
	if _, err := untrackInLegacy(steered); err != nil && !errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("a reload of the firewall would cut clients off while the agent is stopped. "+
			"Run 'modprobe -a ip_tables ip6_tables', or start relay-agent.socket: %w", err)
	}
	return nil
}

// Hold installs the copy unless it is there, and reports whether it had to.
// It returns an error too if that is only [HeldTable].
func (h *Holder) Hold(steered []netip.Prefix) (changed bool, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	changed, err := untrackInLegacy(steered)
	if err == nil {
		return changed, errors.Join(h.release(), h.freeLasting())
	}
	held, failure := h.holdTable(steered)
	return held, errors.Join(fmt.Errorf("leave the table relay-held out of a ruleset that you save as JSON: %w", err), failure)
}

func (h *Holder) holdTable(steered []netip.Prefix) (changed bool, _ error) {
	if h.conn != nil {
		return false, nil
	}
	h.free = false
	c, socket, err := h.dial()
	if err != nil {
		return false, fmt.Errorf("hold the table inet %s: %w", HeldTable, err)
	}
	if err = addOwnedTable(socket); err == nil {
		table := &nftables.Table{Name: HeldTable, Family: nftables.TableFamilyINet}
		c.FlushTable(table) // of the last agent's rules, in the same batch as the new ones
		err = addRules(c, table, steered)
	}
	if err != nil {
		return false, errors.Join(fmt.Errorf("hold the table inet %s: %w", HeldTable, err), c.CloseLasting())
	}
	h.conn = c
	return true, nil
}

// Close removes [HeldTable], unless Lasting owns it.
func (h *Holder) Close() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.release()
}

func (h *Holder) release() error {
	conn := h.conn
	if h.conn = nil; conn == nil {
		return nil
	}
	return conn.CloseLasting()
}

// addOwnedTable writes its own batch, because package nftables cannot set a table's flags.
func addOwnedTable(socket *netlink.Conn) error {
	const owner = 2 // NFT_TABLE_F_OWNER
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(HeldTable + "\x00")},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binaryutil.BigEndian.PutUint32(owner)},
	})
	if err != nil {
		return err
	}
	edge := func(kind netlink.HeaderType) netlink.Message {
		return netlink.Message{Header: netlink.Header{Type: kind, Flags: netlink.Request}, Data: []byte{0, 0, 0, unix.NFNL_SUBSYS_NFTABLES}}
	}
	add := netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: netlink.Request | netlink.Acknowledge | netlink.Create},
		Data:   append([]byte{unix.NFPROTO_INET, 0, 0, 0}, attributes...),
	}
	if _, err := socket.SendMessages([]netlink.Message{edge(unix.NFNL_MSG_BATCH_BEGIN), add, edge(unix.NFNL_MSG_BATCH_END)}); err != nil {
		return err
	}
	_, err = socket.Receive()
	return err
}
