package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

func TestTheCheckOfClientsLogsAndPorts(t *testing.T) {
	root := testcert.NewAuthority(t, "root")
	const plain = "listen: :80\nbackend: a:1\n"
	secure := plain + "cert: " + testcert.New(t, "a.test").File + "\n"
	strict := secure + "client-ca: " + testcert.File(t, root.PEM()) + "\n"
	ports := func(one, other string) string {
		return "backend: a:1\nlisteners: [{listen: '" + one + "'}, {listen: '" + other + "'}]"
	}
	for text, want := range map[string]string{
		strict + "client-crl: " + testcert.File(t, root.Revoke()):                          ":80 ->",
		strict + "client-crl: " + testcert.File(t, testcert.NewAuthority(t, "b").Revoke()): "no authority in client-ca has signed it",
		strict + "client-crl: " + testcert.File(t, root.Revoke()[:90]):                     "cut short",
		strict + "client-crl: " + testcert.File(t, nil):                                    "no revocation list",
		strict + "client-crl: ''":                                                          "client-crl is empty",
		secure + "client-ca: ''":                                                           "client-ca is empty",
		secure + "client-ca: " + testcert.File(t, append(root.PEM(), root.PEM()[:90]...)):  "cut short",
		secure + "client-crl: x":                                                           "needs client-ca",
		plain + "client-ca: x":                                                             "needs cert",

		plain + "access-log: '-'":                                  "access-log: -\n",
		plain + "access-log: " + filepath.Join(t.TempDir(), "log"): ":80 ->",
		plain + "access-log: -":                                    "with its quotes",
		plain + "access-log: /none/log":                            "access-log: create /none/log: no such file",
		plain + "access-log: " + t.TempDir():                       "is a directory",

		ports("10.0.0.1:80", "10.0.0.2:80"):     "10.0.0.2:80 ->",
		ports("10.0.0.1:80", ":80"):             "\n:80 ->",
		ports("[fd00::1]:80", "[fd00:0::1]:80"): "two listeners have port 80",
		ports("10.0.0.1:80", "vip.test:80"):     "two listeners have port 80",
		"listen: :80\nbackend: []":              ":80 -> \n",
		"listen: :80\nbackend: ''":              "both listen and backend are needed",
	} {
		if got := described(t, text, "--check"); !strings.Contains(got, want) {
			t.Errorf("%q gave %q, which lacks %q", text, got, want)
		}
	}
}
