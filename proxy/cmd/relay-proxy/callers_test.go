package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/door"
	"github.com/tidewater/relay/proxy/internal/api"
	"github.com/tidewater/relay/relaytest"
)

func TestStrangersTakeFewOfAProxysDescriptorsAndKeepNoPublisherOut(t *testing.T) {
	const key, item = "a secret that is long enough for anybody", `{"items":[{"channel":"news","ws-message":{"content":"goal"}}]}`
	host := fmt.Sprintf("127.98.%d.%d", rand.N(256), 1+rand.N(254))
	metrics, publishing := host+":19001", host+":15561"
	cmd := exec.Command(os.Args[0], "--backend", "http://app", "--listen", "127.0.0.1:0",
		"--metrics", metrics, "--publish", publishing, "--log-listen", host+":14222", "--data-dir", t.TempDir())
	cmd.Env = append(os.Environ(), asProgram+"=1", secretVariable+"="+key)
	relaytest.New(t).Start(cmd)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Add(time.Hour).Unix()}).SignedString([]byte(key))
	check(t, err)

	dial := func(address string) net.Conn {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	post := func(conn net.Conn, token string, want int) {
		t.Helper()
		fmt.Fprintf(conn, "POST /publish HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, len(item), item)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != want {
			t.Fatalf("got %s: %s", response.Status, text)
		}
	}
	publisher, refused := dial(publishing), dial(publishing)
	post(publisher, token, http.StatusOK)
	post(refused, "wrong", http.StatusUnauthorized)
	oldest := []net.Conn{refused, dial(metrics)}
	for address, seats := range map[string]int{publishing: publishSeats, metrics: api.MetricsSeats} {
		for range seats {
			dial(address)
		}
	}
	for _, conn := range oldest {
		check(t, conn.SetDeadline(time.Now().Add(20*time.Second))) // before the server's own timeouts
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%v has let in every stranger", conn.RemoteAddr())
		}
	}
	post(publisher, token, http.StatusOK)
	post(dial(publishing), token, http.StatusOK)
	awaitMetrics(t, metrics, `publish_calls_total{code="200"} 3`)
}

// With no key, a request shows nothing about who has sent it.
func TestPublishersWithNoKeyTakeFewOfAProxysDescriptors(t *testing.T) {
	host := fmt.Sprintf("127.98.%d.%d", rand.N(256), 1+rand.N(254))
	publishing := host + ":15561"
	cmd := exec.Command(os.Args[0], "--backend", "http://app", "--listen", "127.0.0.1:0",
		"--metrics", host+":19001", "--publish", publishing, "--log-listen", host+":14222", "--data-dir", t.TempDir())
	cmd.Env = append(os.Environ(), asProgram+"=1", secretVariable+"=")
	relaytest.New(t).Start(cmd)
	call := func() net.Conn {
		conn, err := net.Dial("tcp", publishing)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		_, err = conn.Read(make([]byte, 1))
		check(t, err)
		return conn
	}
	oldest := call()
	for range keylessSeats {
		call()
	}
	check(t, oldest.SetDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.Copy(io.Discard, oldest); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("every caller was let in")
	}
}

func TestSilentCallersAtTheLogKeepNobodyOut(t *testing.T) {
	t.Run("with no secret", func(t *testing.T) { fillTheLogsPort(t, "") })
	t.Run("with one", func(t *testing.T) { fillTheLogsPort(t, "sesame") })
}

func fillTheLogsPort(t *testing.T, secret string) {
	const descriptors = 400
	host := fmt.Sprintf("127.98.%d.%d", rand.N(256), 1+rand.N(254))
	clients, log := host+":18080", host+":14222"
	cmd := exec.Command("sh", "-c", fmt.Sprint("ulimit -n ", descriptors, `; exec "$0" "$@"`), os.Args[0], "--backend", "http://app",
		"--listen", clients, "--metrics", host+":19001", "--publish=", "--log-listen", log, "--data-dir", t.TempDir())
	cmd.Env = append(os.Environ(), asProgram+"=1", secretVariable+"="+secret)
	relaytest.New(t).Start(cmd)
	call := func(address, request string) {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		check(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
		fmt.Fprint(conn, request)
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s does not answer", address)
		}
	}
	for range descriptors {
		call(log, "")
	}
	call(clients, "hello\r\n\r\n")
	join := func() (*nats.Conn, error) {
		return nats.Connect(log, nats.SetCustomDialer(&door.Dialer{Secret: []byte(secret), Strict: true}), nats.Timeout(20*time.Second))
	}
	other, err := join()
	for began := time.Now(); errors.Is(err, os.ErrDeadlineExceeded) && time.Since(began) < 20*time.Second; { // a proof has 2 s
		other, err = join()
	}
	if err != nil {
		t.Errorf("another proxy could not have joined: %v", err)
	} else {
		other.Close()
	}
}
