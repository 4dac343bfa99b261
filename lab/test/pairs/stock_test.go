package pairs

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	rpc "google.golang.org/grpc/interop/grpc_testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The lab's edge passes one port to stockPort over IPv4. On the other it ends TLS, and goes there over IPv6.
const stockPort, brokerPort, grpcPort = 7001, 7021, 7022

func TestMosquittoAndGRPCKeepTheirClientsThroughDrainsAndPowerCuts(t *testing.T) {
	t.Parallel()
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 3, Fronts: 2, Workers: 1, EchoOnly: true, Edge: true}), t: t}
	status := w.MustStatus()
	w.vips = [2]netip.Addr{status.VIP4, status.VIP6}
	w.startMosquitto("")
	w.startGRPC()
	subscribers, callers := crowd.Of(t, 12, w.subscribe), crowd.Of(t, 12, w.call)
	for _, gateway := range []string{"gw1", "gw2"} {
		t.Log(w.MustRelay("drain", gateway))
		w.MustRelay("lab", "fault", "kill", gateway)
		subscribers.Check()
		callers.Check()
	}
}

func (w *world) startMosquitto(moreSettings string) {
	config := filepath.Join(w.t.TempDir(), "mosquitto.conf")
	w.check(os.WriteFile(config, fmt.Appendf(nil, "listener %d %v\nallow_anonymous true\nconnection_messages false\n%s", stockPort, backbone[0], moreSettings), 0o600))
	cmd := w.Command("backbone", "/usr/sbin/mosquitto", "-c", config)
	log, err := cmd.StderrPipe()
	w.check(errors.Join(err, cmd.Start()))
	w.t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if w.t.Log(lines.Text()); strings.HasSuffix(lines.Text(), " running") {
			return
		}
	}
	w.t.Fatal("mosquitto did not start; scripts/install-test-deps.sh installs it")
}

func (w *world) subscribe(i int) (net.Conn, func(io.Reader, int) error) {
	return w.subscribeOn(crowd.Dial(w.t, w.Fleet, netip.AddrPortFrom(w.vips[i%2], brokerPort)), i)
}

// subscribeOn joins an MQTT client that publishes to a topic of its own. Unlike a library's, it cannot reconnect.
func (w *world) subscribeOn(c net.Conn, i int) (net.Conn, func(io.Reader, int) error) {
	const connect, connected, publish, subscribe, subscribed = 0x10, 0x20, 0x30, 0x82, 0x90
	packet := func(kind byte, body string) []byte {
		return append(binary.AppendUvarint([]byte{kind}, uint64(len(body))), body...)
	}
	exchange := func(send, want []byte) error {
		if _, err := c.Write(send); err != nil {
			return err
		}
		got := make([]byte, len(want))
		_, err := io.ReadFull(c, got)
		return compare(got, want, err)
	}
	name := fmt.Sprintf("\x00\x03c%02d", i)
	w.check(c.SetDeadline(time.Now().Add(patience)))
	w.check(exchange(packet(connect, "\x00\x04MQTT\x04\x02\xff\xff"+name), packet(connected, "\x00\x00")))
	w.check(exchange(packet(subscribe, "\x00\x01"+name+"\x00"), packet(subscribed, "\x00\x01\x00")))
	return c, func(random io.Reader, size int) error {
		message := packet(publish, name+string(take(random, size)))
		return exchange(message, message)
	}
}

type grpcEcho struct {
	rpc.UnimplementedTestServiceServer
}

func (grpcEcho) FullDuplexCall(call rpc.TestService_FullDuplexCallServer) error {
	for {
		request, err := call.Recv()
		if err == nil {
			err = call.Send(&rpc.StreamingOutputCallResponse{Payload: request.GetPayload()})
		}
		if err != nil {
			return err
		}
	}
}

func (w *world) startGRPC() {
	server := grpc.NewServer()
	rpc.RegisterTestServiceServer(server, grpcEcho{})
	w.t.Cleanup(server.Stop)
	w.check(w.Enter("backbone", func() error {
		ln, err := net.Listen("tcp", netip.AddrPortFrom(backbone[1], stockPort).String())
		if err == nil {
			go func() { _ = server.Serve(ln) }()
		}
		return err
	}))
}

// call joins a gRPC client with one long call, which no new connection could carry on.
func (w *world) call(i int) (net.Conn, func(io.Reader, int) error) {
	c := crowd.Dial(w.t, w.Fleet, netip.AddrPortFrom(w.vips[i%2], grpcPort))
	w.check(c.SetDeadline(time.Now().Add(patience)))
	client, err := grpc.NewClient("passthrough:edge", grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: patience}),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return c, nil }),
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})))
	w.check(err)
	w.t.Cleanup(func() { _ = client.Close() })
	call, err := rpc.NewTestServiceClient(client).FullDuplexCall(context.Background()) // the test's would end before the crowd does
	w.check(err)
	return c, func(random io.Reader, size int) error {
		body := take(random, size)
		if err := call.Send(&rpc.StreamingOutputCallRequest{Payload: &rpc.Payload{Body: body}}); err != nil {
			return err
		}
		response, err := call.Recv()
		return compare(response.GetPayload().GetBody(), body, err)
	}
}

func take(random io.Reader, size int) []byte {
	b := make([]byte, size)
	_, _ = random.Read(b) // it cannot fail
	return b
}

func compare(got, want []byte, err error) error {
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("got %.40q, want %.40q", got, want)
	}
	return err
}
