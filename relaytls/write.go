package relaytls

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/tidewater/relay/internal/layer"
)

var (
	errWriteClosed = fmt.Errorf("relaytls: write after CloseWrite: %w", net.ErrClosed)
	errExhausted   = errors.New("relaytls: the connection has run out of sequence numbers")
)

// overhead is the most that is added to a record's data.
const overhead = headerSize + 8 + tagSize

// recordSizes returns the most data in a record, and in those that go to the inner connection at once. They leave room in the buffer for a KeyUpdate.
func (c *Conn) recordSizes() (one, batch int) {
	if one = int(c.recordLimit); one == 0 {
		return maxPlaintext, layer.BufferSize / maxRecord * maxPlaintext
	}
	return one, (layer.BufferSize/(one+overhead) - 1) * one
}

// Write sends application data. As in crypto/tls, a Write that fails or times
// out may leave half a record on the wire, so every later one fails too.
// But one that a parked connection has no room for writes nothing, and does no harm.
func (c *Conn) Write(p []byte) (int, error) {
	c.guard.Writing.Lock()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return 0, net.ErrClosed
	}
	one, batchSize := c.recordSizes()
	if err := layer.CheckRoom(c, len(p)+len(p)/one*overhead); err != nil {
		return 0, err
	}
	c.idleRecords.Store(0)
	written := 0
	for written < len(p) {
		batch := p[written:min(len(p), written+batchSize)]
		if err := c.send(func(records []byte) ([]byte, error) { return c.sealData(records, batch) }); err != nil {
			return written, err
		}
		written += len(batch)
	}
	return written, nil
}

// UpdateKeys replaces the keys that protect what the server sends, and asks
// the client to replace its own. It needs TLS 1.3. There is no need to call
// it to stay within a key's limits, which Write sees to.
func (c *Conn) UpdateKeys() error {
	c.guard.Writing.Lock()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return net.ErrClosed
	}
	if !c.out.suite.tls13 {
		return fmt.Errorf("relaytls: updating keys needs TLS 1.3: %w", errors.ErrUnsupported)
	}
	c.idleRecords.Store(0)
	return c.send(func(records []byte) ([]byte, error) { return c.sealKeyUpdate(records, updateRequested) })
}

func (c *Conn) sendCloseNotify() error {
	if c.writeClosed {
		return nil
	}
	err := c.sendControl(typeAlert, alertMessage(alertCloseNotify))
	c.writeClosed = err == nil
	return err
}

func (c *Conn) sendControl(typ recordType, content []byte) error {
	return c.send(func(records []byte) ([]byte, error) { return c.sealRecord(records, typ, content) })
}

// send writes the records that seal appends. It is the only caller of the seal
// methods and the only writer, and runs with guard.Writing held. So whenever
// Handoff gets that lock, either every sequence number below out.seq is in the
// inner connection as a whole record, or writeErr is set, and nothing is ever sealed again.
func (c *Conn) send(seal func(records []byte) ([]byte, error)) error {
	if c.writeErr != nil {
		return c.writeErr
	}
	if c.writeClosed {
		return errWriteClosed
	}
	buffer := layer.Borrow()
	defer buffer.Return()
	records, err := seal(buffer[:0])
	if err == nil {
		_, err = c.inner.Write(records)
	}
	c.writeErr = err
	return err
}

func (c *Conn) sealData(records, data []byte) (_ []byte, err error) {
	one, _ := c.recordSizes()
	for len(data) > 0 && err == nil {
		if c.out.suite.tls13 && (c.updateOwed.Swap(false) || c.out.seq >= keyLifetime) {
			records, err = c.sealKeyUpdate(records, updateNotRequested)
			continue
		}
		size := min(len(data), one)
		records, err = c.sealRecord(records, typeData, data[:size])
		data = data[size:]
	}
	return records, err
}

func (c *Conn) sealKeyUpdate(records []byte, request byte) ([]byte, error) {
	records, err := c.sealRecord(records, typeHandshake, slices.Concat(keyUpdateHeader, []byte{request}))
	if err != nil {
		return nil, err
	}
	return records, c.out.update()
}

func (c *Conn) sealRecord(records []byte, typ recordType, content []byte) ([]byte, error) {
	if c.out.seq == lastSeq {
		return nil, errExhausted
	}
	return c.out.seal(records, typ, content), nil
}
