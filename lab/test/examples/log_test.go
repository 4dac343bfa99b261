package examples

import (
	"bufio"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestALabsLogRefusesStrangers(t *testing.T) {
	fleet := labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1})
	var conn net.Conn
	check(t, fleet.Enter("gw1", func() (err error) {
		conn, err = net.Dial("tcp", "198.18.3.1:4222")
		return err
	}))
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.WriteString(conn, "CONNECT {}\r\nPING\r\n")
	check(t, err)
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if lines.Text() == "PONG" {
			t.Errorf("a stranger has reached the log")
			return
		}
	}
}
