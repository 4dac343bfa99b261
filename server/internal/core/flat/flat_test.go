package flat

import (
	"encoding/hex"
	"errors"
	"net/netip"
	"reflect"
	"testing"
)

type sample struct {
	no, yes bool
	small   uint32
	big     uint64
	name    string
	addr    netip.AddrPort
	list    [][]byte
}

func (s *sample) code(c *Coder) {
	c.Bools(&s.no, &s.yes)
	c.Uint32s(&s.small)
	c.Uint64(&s.big)
	c.String(&s.name)
	c.AddrPort(&s.addr)
	Length(c, &s.list)
	for i := range s.list {
		c.Bytes(&s.list[i])
	}
}

func read(data []byte) (s sample, _ error) {
	c := Reader(data)
	s.code(&c)
	return s, c.End()
}

// Other builds read these bytes.
const sampleBytes = "02" + "01020000" + "0000000001000000" + "020000006869" + "04bb01c0000201" + "02" + "00000000" + "0100000007"

func TestFieldsHaveTheseBytes(t *testing.T) {
	want := sample{yes: true, small: 0x201, big: 1 << 32, name: "hi", addr: netip.MustParseAddrPort("192.0.2.1:443"), list: [][]byte{nil, {7}}}
	c := Writer(nil)
	if want.code(&c); hex.EncodeToString(c.Written()) != sampleBytes {
		t.Errorf("it wrote %x", c.Written())
	}
	if got, err := read(c.Written()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it read %+v: %v", got, err)
	}
}

func TestBytesThatNoWriterMadeAreMalformed(t *testing.T) {
	whole, _ := hex.DecodeString(sampleBytes)
	oddAddress, _ := hex.DecodeString(sampleBytes[:38] + "03bb01c00002" + "00")
	flawed := [][]byte{append(whole, 0), oddAddress}
	for size := range whole {
		flawed = append(flawed, whole[:size])
	}
	for _, data := range flawed {
		if _, err := read(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x gave %v", data, err)
		}
	}
}
