package hello

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
)

type wire struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (w *wire) Read(p []byte) (int, error)  { return w.in.Read(p) }
func (w *wire) Write(p []byte) (int, error) { return w.out.Write(p) }

func helloFor(name string) []byte {
	w := &wire{in: bytes.NewReader(nil)}
	_ = tls.Client(w, &tls.Config{ServerName: name}).Handshake()
	return w.out.Bytes()
}

// inRecordsOf cuts up a hello that has one record.
func inRecordsOf(size int, hello []byte) (stream []byte) {
	for part := range slices.Chunk(hello[headerSize:], size) {
		stream = append(append(stream, typeHandshake, 3, 1, byte(len(part)>>8), byte(len(part))), part...)
	}
	return stream
}

func TestAHelloIsReadHoweverItIsCut(t *testing.T) {
	for _, size := range []int{1, 3, 100, maxRecord} {
		var r Reader
		stream := inRecordsOf(size, helloFor("mqtt.test"))
		for i := range stream {
			if done := r.Add(stream[i : i+1]); done != (i == len(stream)-1) {
				t.Fatalf("in records of %d, done is %v after %d of %d bytes", size, done, i+1, len(stream))
			}
		}
		if h := r.Hello(); h != (Hello{ServerName: "mqtt.test"}) || !bytes.Equal(r.Bytes(), stream) {
			t.Errorf("in records of %d, it is %+v", size, h)
		}
	}
}

func TestWhatIsNoHelloIsKnownAtOnce(t *testing.T) {
	endless := append([]byte{typeHandshake, 3, 1, 0, 4, typeHello, 255, 255, 255}, bytes.Repeat([]byte{typeHandshake, 3, 1, 0, 1, 0}, MaxSize/6)...)
	for _, stream := range []string{"G", "\x16\x00", "\x16\x03\x01\x00\x00", "\x16\x03\x01\x00\x01\x02", string(endless)} {
		var r Reader
		if !r.Add([]byte(stream)) || r.Hello() != (Hello{}) {
			t.Errorf("it waits for more of %.20q, or has found %+v", stream, r.Hello())
		}
	}
}

func TestSmallRecords(t *testing.T) {
	for _, c := range []struct {
		extensions   string
		tls12, tls13 int
	}{
		{"", 0, 0},
		{"\x00\x01\x00\x01\x01", 512, 512},
		{"\x00\x01\x00\x01\x04", 4096, 4096},
		{"\x00\x01\x00\x01\x05", 0, 0},
		{"\x00\x1c\x00\x02\x04\x00\x00\x01\x00\x01\x01", 1024, 1023},
		{"\x00\x1c\x00\x02\x40\x01", 0, 0}, // as from Firefox
		{"\x00\x1c\x00\x02\x00\x01", 0, 0},
	} {
		body := slices.Concat(make([]byte, 2+32+1+2+1), []byte{0, byte(len(c.extensions))}, []byte(c.extensions))
		var r Reader
		r.Add(inRecordsOf(maxRecord, slices.Concat(make([]byte, headerSize), []byte{typeHello, 0, 0, byte(len(body))}, body)))
		if h := r.Hello(); h.MaxPlaintext(false) != c.tls12 || h.MaxPlaintext(true) != c.tls13 {
			t.Errorf("%x gives %+v", c.extensions, h)
		}
	}
}

// FuzzHello checks that whatever crypto/tls takes for a hello has the same name here.
func FuzzHello(f *testing.F) {
	f.Add(helloFor("mqtt.test"))
	f.Add(inRecordsOf(200, helloFor("Chat.Test")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var r Reader
		r.Add(stream)
		ours := r.Hello()
		_ = tls.Server(&wire{in: bytes.NewReader(stream)}, &tls.Config{GetConfigForClient: func(theirs *tls.ClientHelloInfo) (*tls.Config, error) {
			if r.body() != nil && ours.ServerName != "" && ours.ServerName != theirs.ServerName {
				t.Errorf("the name is %q here, and %q there", ours.ServerName, theirs.ServerName)
			}
			return nil, io.EOF
		}}).Handshake()
	})
}
