package adoption_test

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/relaytest"
)

const aroundTheProxy = `package main
import ("context"; "errors"; "io"; "syscall"; "time"; "github.com/tidewater/relay")
func main() { ln, _ := relay.Listen("tcp", "127.0.0.1:0"); relay.Serve(ln, handle) }
`

func TestTheGuidesProxyPassesAResetOn(t *testing.T) {
	backends, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer backends.Close()
	_, code, _ := strings.Cut(read(t, "../../docs/guides/adoption.md"), "## Connections to backends")
	code = strings.TrimPrefix(strings.Split(code, "```")[1], "go")
	program := filepath.Join(t.TempDir(), "proxy")
	check(t, os.WriteFile(program+".go", []byte(aroundTheProxy+strings.Replace(code, "10.0.1.5:5432", backends.Addr().String(), 1)), 0o600))
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, program+".go").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}

	f := relaytest.New(t)
	client := f.Dial(f.Start(exec.Command(program)))
	check(t, errors.Join(client.SetDeadline(time.Now().Add(time.Minute)), backends.SetDeadline(time.Now().Add(time.Minute))))
	backend, err := backends.AcceptTCP()
	check(t, err)
	_, _ = client.Write([]byte{1})
	_, err = backend.Read(make([]byte, 1))
	check(t, errors.Join(err, backend.SetLinger(0), backend.Close()))
	if _, err := io.ReadAll(client); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the backend reset, and its client got %v", err)
	}
}
