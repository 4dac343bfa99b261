package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/relaytest"
)

func TestWithNoSecretNoOtherLoginUserPublishes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Fatal("only root can call as another user")
	}
	const item = `{"items":[{"channel":"news","ws-message":{"content":"goal"}}]}`
	host := logAddress().Addr().String()
	publishing, metrics := host+":15561", host+":19001"
	relaytest.New(t).Start(program(t, "--publish", publishing, "--metrics", metrics))
	for uid, want := range map[int]int{0: http.StatusOK, 33: http.StatusOK, 4321: http.StatusForbidden} {
		runtime.LockOSThread()
		check(t, unix.Setfsuid(uid)) // which is whose a new socket is
		conn, err := net.Dial("tcp", publishing)
		check(t, unix.Setfsuid(0))
		runtime.UnlockOSThread()
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST /publish HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(item), item)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("user %d got %s", uid, response.Status)
		}
	}
	awaitMetrics(t, metrics, `publish_calls_total{code="403"} 1`)
}
