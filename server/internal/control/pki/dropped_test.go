package pki_test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAClientHangsUpOnAServerWhoseAuthorityIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, dir := must(pki.NewAuthority()), t.TempDir()
		member := issue(t, old, dir, "gw1")
		former := must(issue(t, old, t.TempDir(), "gw2").Server().GetConfigForClient(new(tls.ClientHelloInfo)))
		former.VerifyConnection = nil

		near, far := net.Pipe()
		defer near.Close()
		go func() {
			echo := tls.Server(far, former)
			_, _ = io.Copy(echo, echo)
		}()
		conn, config := member.ClientOf(fleet.GatewayRole, near)
		config.ServerName = loopback.String()
		c := tls.Client(conn, config)
		if err := c.Handshake(); err != nil {
			t.Fatal(err)
		}

		next := t.TempDir()
		issue(t, must(pki.NewAuthority()), next, "gw1")
		if err := os.Rename(filepath.Join(next, pki.CAFile), filepath.Join(dir, pki.CAFile)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if member.Client().RootCAs.Equal(config.RootCAs) {
			t.Fatal("it has not read the new authority")
		}
		if _, err := c.Write([]byte{1}); err == nil {
			t.Errorf("a minute later it still talks to that server")
		}
	})
}
