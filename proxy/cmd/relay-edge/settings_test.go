package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// described returns what --check prints for a file and some flags, or the error.
func described(t *testing.T, text string, args ...string) string {
	path := filepath.Join(t.TempDir(), "edge.yaml")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	s, err := load(append([]string{"--config", path}, args...))
	if err != nil {
		return err.Error()
	}
	var out strings.Builder
	s.describe(&out)
	return out.String()
}

const twoListeners = `proxy-protocol: true
check-interval: 5s
backend: a:1
listeners:
  - listen: :80
  - listen: :81
    backend: [c:1, "[::1]:2"]
    proxy-protocol: false
`

func TestAListenersOwnSettingBeatsAFlagAndThatBeatsTheTopOfTheFile(t *testing.T) {
	const want = ":80 -> b:1, b:2\n  check-interval: 5s\n  proxy-protocol: true\n:81 -> c:1, [::1]:2\n  check-interval: 5s\n"
	if got := described(t, twoListeners, "--backend", "b:1", "--backend", "b:2"); got != want {
		t.Fatal(got)
	}
}

func TestAFileThatWindowsSavedMeansTheSame(t *testing.T) {
	crlf := strings.ReplaceAll(twoListeners, "\n", " \r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	check(t, err)
	for _, text := range []string{crlf, "\ufeff" + crlf, wide} {
		if got := described(t, text); got != described(t, twoListeners) {
			t.Error(got)
		}
	}
}

func TestAWrongSettingIsNamed(t *testing.T) {
	const good = "listen: :80\nbackend: a:1\n"
	cert := testcert.New(t, "a.test").File
	for text, want := range map[string]string{
		"":                                                          "both listen and backend are needed",
		"listen: 80\nbackend: a:1":                                  `listen: "80" is not an address`,
		"listen: :65536\nbackend: a:1":                              "needs a port from 1 to 65535",
		"listen: [::]:80":                                           "needs quotes",
		"listen: *:80":                                              "leave the * out",
		"listen: [a:1, b:2]":                                        "edge.yaml:1: listen needs one address",
		"listen: :80\nbackend: http://a":                            `backend: "http://a" is not an address`,
		"listen: :80\nbackend: 10.0.0.256:1":                        "neither an IP address nor",
		"listen: :80\nbackend: :81":                                 "names no host",
		"listen: :80\nbackend: localhost:80":                        "is this listener itself",
		"listen: :80\nbackend: a:1, a:1":                            "a:1 is given twice",
		"listen: :80\nbackend: {weight: 2}":                         "a backend needs addr",
		"listen: :80\nbackend: {addr: a:1, weight: 0}":              "weight needs one whole number from 1 to 1000",
		"listen: :80\nbackend: {addr: a:1, wieght: 2}":              `unknown key "wieght"`,
		"listen: :80\nbackend: {addr: a:1, retire: 5}":              "retire needs one rate",
		"listen: :80\nbackend: {addr: a:1, retire: 5/s}":            "all are retired",
		good + "http: true\nalpn: [h2, http/1.1]\ncert: " + cert:    "http reads only HTTP/1.1",
		good + "routes: [{path: /ws, backend: b:1}]":                "route 1: host and path need http: true",
		good + "routes: {sni: a}":                                   "routes needs a list",
		good + "routes: [{sni: a}]":                                 "it needs backend",
		good + "routes: [{backend: b:1}]":                           "it needs sni, host or path",
		good + "routes: [{sni: a, backend: b:1, cert: x}]":          `unknown key "cert"`,
		good + "http: true\nroutes: [{path: /ws/*, backend: b:1}]":  "not a plain path",
		good + "http: true\nroutes: [{host: 'a:80', backend: b:1}]": "with no port",
		good + "http: true\nroutes: [{path: /a, backend: b:1}, {path: /a/b, backend: c:1}]": "route 2: it is never used",
		good + "max-connections: -1":               "cannot be negative",
		good + "max-connections: 50k":              `needs one number, not "50k"`,
		good + "idle-timeout: 5ms":                 "1s or more",
		good + "balance: leastconn":                "source, round-robin or least-connections",
		good + "check-http: health":                "is not a path",
		good + "check-http: \"/a\\r\\nb: c\"":      "is not a path",
		good + "check-http: /\ncheck-interval: 0s": "needs health checks",
		good + "backends: &unused [b:1]":           `unknown key "backends"`,
		good + "<<: 5":                             "expected lines of the form",
		good + "backend: b:1":                      "edge.yaml:3: backend is given twice",
		good + "backends: b:1":                     `edge.yaml:3: unknown key "backends"`,
		good + "cert:":                             "cert needs one or more files",
		good + "cert: /none":                       "/none: no such file",
		good + "alpn: h2":                          "need cert",
		good + "backend-ca: x":                     "need backend-tls",
		good + "check-interval: 5":                 "a time with its unit",
		good + "proxy-protocol: v2":                `needs true or false, not "v2"`,
		good + "metrics: :80":                      "port 80 is a listener's",
		good + "listeners:\n\t- listen: :1":        "it has tabs",
		good + "listeners: [{listen: ':1'}]":       "listen belongs in each of those",
		good + "---\n" + good:                      "more than one YAML document",
		good + "alpn: h2 mqtt\ncert: " + cert:      "not a list of protocols",
		good + "key: [a, b]\ncert: " + cert:        "cert names 1 files, and key names 2",
		good + "cert: " + cert + "\nkey: " + testcert.New(t, "b.test").File: "does not match",
		good + "cert: " + cert + "\nticket-secret: " + os.DevNull:           "under 32 characters",
		"backend: a:1\nlisteners:\n- listen: :1\n- listen: 0.0.0.0:1":       "edge.yaml:4: two listeners have port 1",
		"listen: 0.0.0.0:1\nbackend: localhost:1":                           "is this listener itself",
	} {
		if got := described(t, text); !strings.Contains(got, want) {
			t.Errorf("%q gave %q, which lacks %q", text, got, want)
		}
	}
}

func TestThePackagesExampleIsGood(t *testing.T) {
	_, err := load([]string{"--config", "../../../deploy/edge.yaml"})
	check(t, err)
}

func TestBackendsHaveWeightsBackupsAndRates(t *testing.T) {
	const text = `listen: :80
balance: source
check-http: /health?deep=1
backend: [10.0.1.5:8080, {addr: "10.0.1.6:8080", weight: 5}, {addr: "10.0.1.7:8080", backup: yes}, {addr: "app:1", retire: 30/m}]
`
	const want = ":80 -> 10.0.1.5:8080, 10.0.1.6:8080 (weight 5), 10.0.1.7:8080 (backup), app:1 (retired at 0.5/s)\n" +
		"  balance: source\n  check-http: /health?deep=1\n  check-interval: 2s\n"
	if got := described(t, text); got != want {
		t.Fatal(got)
	}
}

func TestAnchorsMergesAndEmptyDocumentsMeanWhatYAMLSays(t *testing.T) {
	const text = `---
x-first: &first c:1
x-rest: &rest ["[::1]:2"]
base: &base {proxy-protocol: on, check-interval: 5s, backend: a:1, <<: *base}
listeners:
  - &plain {<<: *base, listen: ":80"}
  - proxy-protocol: no
    <<: [{listen: ":81"}, *plain]
    backend: [*first, *rest]
---
# nothing more
`
	if got := described(t, text); got != described(t, twoListeners) {
		t.Fatal(got)
	}
}

func TestTheCheckFindsWhatAStartOnlyLogs(t *testing.T) {
	const good = "backend: a:1\nlisteners:\n- listen: :80\n  "
	cert := testcert.New(t, "a.test").File
	for text, want := range map[string]string{
		good + `cert: ""`: "cert is empty",
		good + "backend-tls: true\n  backend-ca: ''":                                "backend-ca is empty",
		good + "alpn: [H2]\n  cert: " + cert:                                        "clients offer h2",
		"cert: " + cert + "\n" + good + "cert: []":                                  ":80 ->",
		"backend-ca: " + cert + "\n" + good + "backend-tls: true\n  backend-ca: ''": ":80 ->",
	} {
		if got := described(t, text, "--check"); !strings.Contains(got, want) {
			t.Errorf("%q gave %q, which lacks %q", text, got, want)
		}
		if got := described(t, text); !strings.HasPrefix(got, ":80 ->") {
			t.Errorf("%q does not start: %s", text, got)
		}
	}
	s, err := load([]string{"--check", "--listen", ":80", "--backend", "a:1", "--cert", cert, "--backend-tls", "--backend-cert", cert, "--backend-ca", cert})
	check(t, err)
	if faults := s.faults(time.Now().AddDate(2, 0, 0)); len(faults) != 3 || !strings.Contains(faults[0].Error(), `"a.test" expired on`) {
		t.Errorf("in two years it finds %v", faults)
	}
}

func TestALimitWithALeadingZeroIsDecimal(t *testing.T) {
	for text, want := range map[string]int{"0500": 500, "09": 9, "+010": 10, "00": 0, "0": 0, "10_000": 10_000} {
		s, err := load([]string{"--listen", ":443", "--backend", "a:1", "--max-connections", text, "--max-connections-per-source", text})
		if check(t, err); s.routes[0].MaxConnections != want || s.routes[0].MaxPerSource != want {
			t.Errorf("%s gives %+v", text, s.routes[0].Limits)
		}
	}
}
