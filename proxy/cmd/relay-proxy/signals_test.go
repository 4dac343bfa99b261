package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

// program is a whole proxy with no secret, whose backend fails every request.
func program(t *testing.T, args ...string) *exec.Cmd {
	backend := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(backend.Close)
	cmd := exec.Command(os.Args[0], append(args, "--backend", backend.URL, "--listen", "127.0.0.1:0", "--log-listen", logAddress().String(), "--data-dir", t.TempDir())...)
	cmd.Env = append(os.Environ(), asProgram+"=1", secretVariable+"=")
	return cmd
}

func expectBadGateway(t *testing.T, proxy *relaytest.Process) {
	response, err := http.Get("http://" + proxy.Addr().String())
	check(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusBadGateway {
		t.Error("got", response.Status)
	}
}

func TestAProxyOutlivesSIGHUP(t *testing.T) {
	proxy := relaytest.New(t).Start(program(t, "--publish="))
	check(t, proxy.Process.Signal(syscall.SIGHUP))
	expectBadGateway(t, proxy)
}

func TestAProxyOutlivesTheReaderOfItsWarnings(t *testing.T) {
	reader, writer, err := os.Pipe()
	check(t, err)
	defer writer.Close()
	cmd := program(t, "--publish=")
	cmd.Stderr = writer
	proxy := relaytest.New(t).Start(cmd)
	check(t, reader.Close())
	expectBadGateway(t, proxy)
}

func TestNoWorkersUnitAllowsACoreFile(t *testing.T) {
	for _, name := range []string{"proxy@", "proxy-log", "edge@", "echo@"} {
		expectInUnit(t, name, "LimitCORE=0")
	}
}

func expectInUnit(t *testing.T, name, line string) {
	text, err := os.ReadFile("../../../deploy/systemd/relay-" + name + ".service")
	if check(t, err); !strings.Contains(string(text), "\n"+line+"\n") {
		t.Errorf("relay-%s needs %s", name, line)
	}
}

func TestCredentialsThatWouldNotBeSentAreRefused(t *testing.T) {
	if _, err := parseOptions([]string{"--backend", "http://ada:sesame@app"}); err == nil {
		t.Error("they were accepted")
	}
}
