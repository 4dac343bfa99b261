package relaytls

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"math"
)

type recordType byte

const (
	typeChangeCipherSpec recordType = 20
	typeAlert            recordType = 21
	typeHandshake        recordType = 22
	typeData             recordType = 23
)

const (
	headerSize   = 5
	nonceSize    = 12
	tagSize      = 16
	maxPlaintext = 1 << 14
	// maxRecord is what TLS 1.3 allows, and more than any AEAD of TLS 1.2 makes.
	maxRecord = headerSize + maxPlaintext + 256

	// lastSeq is never used, so that the counter cannot wrap to a used nonce.
	lastSeq = math.MaxUint64
	// keyLifetime is how many records TLS 1.3 sends under one key. AES-GCM
	// allows 2^24.5 (RFC 8446, section 5.5).
	keyLifetime = 1 << 24
)

// recordSize returns the size of a record, with its header, given the header.
func recordSize(header []byte) int { return headerSize + int(binary.BigEndian.Uint16(header[3:])) }

// A direction protects the records that go one way.
type direction struct {
	suite *suite
	keys  keys
	seq   uint64      // of the next record
	aead  cipher.AEAD // see cipher

	// Scratch space: on the stack, these would escape through aead.
	nonce      [nonceSize]byte
	additional [13]byte
}

// cipher is built at first use, since a connection may move again before that. The suite is available, and the key fits it.
func (d *direction) cipher() cipher.AEAD {
	if d.aead == nil {
		d.aead, _ = d.suite.aead(d.keys.key)
	}
	return d.aead
}

// update moves on to the next generation of TLS 1.3 keys.
func (d *direction) update() error {
	next, err := d.suite.nextKeys(d.keys)
	if err != nil {
		return err
	}
	d.keys, d.aead, d.seq = next, nil, 0
	return nil
}

// seal appends one record to dst, and uses up a sequence number.
func (d *direction) seal(dst []byte, typ recordType, content []byte) []byte {
	if d.suite.tls13 {
		dst = appendHeader(dst, typeData, len(content)+1+tagSize)
		body := len(dst)
		dst = append(append(dst, content...), byte(typ))
		dst = d.cipher().Seal(dst[:body], d.nonceFor(d.seq), dst[body:], dst[body-headerSize:body])
	} else {
		dst = appendHeader(dst, typ, d.suite.explicitNonceSize+len(content)+tagSize)
		nonce := d.nonceFor(d.seq)
		dst = append(dst, nonce[d.suite.ivSize():]...)
		dst = d.cipher().Seal(dst, nonce, content, d.additionalData(typ, len(content)))
	}
	d.seq++
	return dst
}

// open decrypts a whole record in place. Its error is the alert to send.
func (d *direction) open(record []byte) (recordType, []byte, error) {
	if d.seq == lastSeq {
		return 0, nil, alertInternalError
	}
	open := d.openTLS12
	if d.suite.tls13 {
		open = d.openTLS13
	}
	typ, content, err := open(record[:headerSize], record[headerSize:])
	if err != nil {
		return 0, nil, err
	}
	d.seq++
	return typ, content, nil
}

func (d *direction) openTLS13(header, body []byte) (recordType, []byte, error) {
	if recordType(header[0]) != typeData {
		return 0, nil, alertUnexpectedMessage
	}
	padded, err := d.cipher().Open(body[:0], d.nonceFor(d.seq), body, header)
	if err != nil {
		return 0, nil, alertBadRecordMAC
	}
	if len(padded) > maxPlaintext+1 {
		return 0, nil, alertRecordOverflow
	}
	for end := len(padded) - 1; end >= 0; end-- {
		if padded[end] != 0 {
			return recordType(padded[end]), padded[:end], nil
		}
	}
	return 0, nil, alertUnexpectedMessage
}

func (d *direction) openTLS12(header, body []byte) (recordType, []byte, error) {
	typ, explicit := recordType(header[0]), d.suite.explicitNonceSize
	size := len(body) - explicit - tagSize
	if size < 0 {
		return 0, nil, alertBadRecordMAC
	}
	nonce := d.nonceFor(d.seq)
	copy(nonce[d.suite.ivSize():], body) // the peer chooses its explicit nonces
	body = body[explicit:]
	content, err := d.cipher().Open(body[:0], nonce, body, d.additionalData(typ, size))
	if err != nil {
		return 0, nil, alertBadRecordMAC
	}
	if size > maxPlaintext {
		return 0, nil, alertRecordOverflow
	}
	return typ, content, nil
}

// nonceFor XORs seq into the end of the IV. AES-GCM in TLS 1.2 has a short IV,
// which leaves seq itself as the explicit part.
func (d *direction) nonceFor(seq uint64) []byte {
	clear(d.nonce[:])
	copy(d.nonce[:], d.keys.iv)
	tail := d.nonce[nonceSize-8:]
	binary.BigEndian.PutUint64(tail, binary.BigEndian.Uint64(tail)^seq)
	return d.nonce[:]
}

// additionalData is what TLS 1.2 authenticates besides the content.
func (d *direction) additionalData(typ recordType, size int) []byte {
	return appendHeader(binary.BigEndian.AppendUint64(d.additional[:0], d.seq), typ, size)
}

func appendHeader(dst []byte, typ recordType, size int) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, byte(typ)), tls.VersionTLS12) // TLS 1.3 says so too
	return binary.BigEndian.AppendUint16(dst, uint16(size))
}
