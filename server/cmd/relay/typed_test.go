package main

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater/relay/server/internal/control/store"
)

func TestAListReadsTheSameHoweverItIsTyped(t *testing.T) {
	want := map[string]string{"store": "[a,b:1,c]"}
	for _, list := range []string{"a, b:1, c", "a b:1 c", "a; b:1; c", "a,b:1,c,", "a ,\u00a0b:1,c\u00a0"} {
		expectFlags(t, "store: "+list, "status", want)
		expectFlags(t, "store: ["+strings.TrimSuffix(list, ",")+"]", "status", want)
		t.Run("variable", func(t *testing.T) {
			t.Setenv("RELAY_STORE", list+"\r")
			t.Setenv("RELAY_CERTS", "/c\r")
			expectFlags(t, "", "status", map[string]string{"store": want["store"], "certs": "/c"})
		})
	}
	const lists = "addr: 10.0.0.1\nagent: {open-port: '80, 443'}\nstore-member: {member: 'a = 10.0.0.1, b=10.0.0.2'}"
	if _, err := configured(t, lists, "agent"); err != nil {
		t.Error(err)
	}
}

func TestAFileFromWindowsReadsAsTheCleanOne(t *testing.T) {
	const file = "store:\r\n- a\r\n- b\r\ncerts: /c\r\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(file)
	for _, saved := range []string{file, "\ufeff" + file, utf16, strings.ReplaceAll(file, " ", "\u00a0"), "# caf\xe9\r\n" + file} {
		expectFlags(t, saved, "status", map[string]string{"store": "[a,b]", "certs": "/c"})
	}
}

func TestWhatCannotBeMeantIsRefusedByName(t *testing.T) {
	if _, err := configured(t, "certs: “/c”", "status"); err == nil || !strings.Contains(err.Error(), "quotation marks") {
		t.Errorf("curly quotes: %v", err)
	}
	if _, err := configured(t, "agent:\n\tlink: eth1", "status"); err == nil || !strings.Contains(err.Error(), "tabs") {
		t.Errorf("a tab: %v", err)
	}
	for _, endpoint := range []string{"https://a:2379", "[a", "a:b", "a/24", "'a'"} {
		if _, err := store.Connect([]string{endpoint}, nil, nil); err == nil || !strings.Contains(err.Error(), endpoint) {
			t.Errorf("the store %s: %v", endpoint, err)
		}
	}
}
