package backbone

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"

	"github.com/nats-io/nats.go"
)

// Syncs asks the server that nc is connected to. An error means that it could not be asked.
func Syncs(ctx context.Context, nc *nats.Conn) (bool, error) {
	transport, addr := &http.Transport{DisableKeepAlives: true}, nc.ConnectedAddr()
	syncs, err := askMonitor(ctx, transport, addr, nc.ConnectedServerId())
	if err == nil {
		err = verifyMonitor(ctx, transport, nc, addr)
	}
	return syncs && err == nil, err
}

// askMonitor asks the server that serves clients at addr. With no ID, that one is known by its port.
func askMonitor(ctx context.Context, transport *http.Transport, addr, id string) (syncs bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	var report struct {
		ID        string `json:"server_id"`
		Port      int
		JetStream struct {
			Config *struct {
				SyncAlways bool `json:"sync_always"`
			}
		}
	}
	_, port, _ := net.SplitHostPort(addr)
	if err := readMonitor(ctx, transport, addr, "/varz", &report); err != nil {
		return false, err
	} else if id != "" && report.ID != id || id == "" && strconv.Itoa(report.Port) != port || report.JetStream.Config == nil {
		return false, errors.New("the server that answers is another, or is not one that stores messages")
	}
	return report.JetStream.Config.SyncAlways, nil
}

// verifyMonitor fails unless NATS itself holds the monitoring port, which any user of its host may if NATS does not.
// It calls the server under a random name, with nc's credentials, and the port must know that name.
func verifyMonitor(ctx context.Context, transport *http.Transport, nc *nats.Conn, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout) // its own, or a slow port's "no" would never count
	defer cancel()
	from := &nc.Opts
	via := &link{ctx: ctx, dialer: from.CustomDialer, secure: from.Secure}
	if l, ok := from.CustomDialer.(*link); ok {
		via.dialer, via.secure = l.dialer, l.secure
	} else if via.dialer == nil {
		via.dialer = &net.Dialer{Timeout: monitorTimeout} // as nc was dialled
	}
	options := *from
	options.Name, options.CustomDialer, options.SkipHostLookup = rand.Text(), onlyTo{via, addr}, true
	options.AllowReconnect, options.RetryOnFailedConnect = false, false
	options.ConnectedCB, options.DisconnectedErrCB, options.ClosedCB, options.DiscoveredServersCB = nil, nil, nil, nil
	options.DisconnectedCB = nil //nolint:staticcheck // the caller may have set it
	call, err := options.Connect()
	if err != nil {
		return err
	}
	defer call.Close()
	id, err := call.GetClientID()
	if err != nil {
		return err
	}
	var report struct{ Connections []struct{ Name string } }
	if err := readMonitor(ctx, transport, addr, fmt.Sprint("/connz?cid=", id), &report); err != nil {
		return err
	} else if len(report.Connections) != 1 || report.Connections[0].Name != options.Name {
		return errors.New("what holds its monitoring port is not that server")
	}
	return nil
}

// onlyTo reaches one server whichever is asked for, so that the URLs, which may have passwords, can stay as they are.
type onlyTo struct {
	via  nats.CustomDialer
	addr string
}

func (d onlyTo) Dial(network, _ string) (net.Conn, error) { return d.via.Dial(network, d.addr) }

func readMonitor(ctx context.Context, transport *http.Transport, addr, path string, report any) error {
	host, _, _ := net.SplitHostPort(addr)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(host, strconv.Itoa(MonitorPort))+path, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, report)
}
