package grip

import (
	"bytes"
	"net/http"
	"reflect"
	"testing"
	"unicode/utf8"
)

func FuzzEvents(f *testing.F) {
	f.Add([]byte("OPEN\r\nTEXT 1C\r\nhere is another nice message\r\nBINARY 0\r\n\r\nCLOSE 2\r\n\x03\xe8\r\n"))
	f.Add([]byte("TEXT 7fffffff\r\nx\r\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		events, _ := ParseEvents(body)
		var written []byte
		for _, e := range events {
			written = e.Append(written)
		}
		if again, err := ParseEvents(written); err != nil || !reflect.DeepEqual(again, events) {
			t.Fatalf("%q became %q, %v", events, again, err)
		}
	})
}

func FuzzItems(f *testing.F) {
	f.Add([]byte(`{"items":[{"channel":"a","id":"1","formats":{"ws-message":{"content":"\ud800"},"http-stream":{"content-bin":"/w=="}}}]}`))
	f.Add([]byte(`{"items":[{"channel":"a","ws-message":{"action":"close","code":4000,"reason":"bye"}}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		items, _ := ParseItems(body)
		for _, item := range items {
			m, rest, ok := CutRecord(item.Record())
			if !ok || len(rest) > 0 || m.Kind != item.Kind || !bytes.Equal(m.Content, item.Content) || m.Kind == Text && !utf8.Valid(m.Content) {
				t.Fatalf("%q became %q", item, m)
			}
		}
		CutRecord(body)
	})
}

func FuzzControl(f *testing.F) {
	f.Add([]byte(`{"type":"keep-alive","content":"{}","timeout":-1,"message-type":"ping"}`))
	f.Add([]byte(`{"type":"subscribe","channel":"a"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, _ := ParseControl(text); c.KeepAlive != nil && c.KeepAlive.Period <= 0 || c.Type == "subscribe" && c.Channel == "" {
			t.Fatalf("accepted %+v", c)
		}
	})
}

func FuzzHeaders(f *testing.F) {
	f.Add("a; prev-id=1, b", `\n; format=cstring; timeout=20`, "304 Not Modified", `grip; message-prefix=""`)
	f.Fuzz(func(t *testing.T, channels, keepAlive, status, extensions string) {
		h := http.Header{"Grip-Hold": {"stream"}, "Grip-Channel": {channels}, "Grip-Keep-Alive": {keepAlive}, "Grip-Status": {status}, "Sec-Websocket-Extensions": {extensions}}
		Extension(h)
		r := &http.Response{StatusCode: http.StatusOK, Header: h, Body: http.NoBody}
		if s, err := Instruct(r); err == nil && (s.KeepAlive != nil && s.KeepAlive.Period <= 0 || r.StatusCode < 200) {
			t.Fatalf("accepted %+v", s)
		}
	})
}
