package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/pki"
)

func TestAShutdownDoesNotGiveUpHalfwayThroughARenewal(t *testing.T) {
	bug := testkit.KnownBug(t, "W69b")
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	certs, renewed := t.TempDir(), t.TempDir()
	if err := errors.Join(authority.Issue(certs, "gw1"), authority.Issue(renewed, "gw1"),
		os.Rename(filepath.Join(renewed, pki.CertFile), filepath.Join(certs, pki.CertFile))); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // there is no fleet to wait for
	root := newRootCommand()
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetArgs([]string{"host", "drain", "--config", writeConfig(t, "store: 127.0.0.1:1"), "--certs", certs})
	if err := root.ExecuteContext(ctx); err != nil && strings.Contains(err.Error(), "load the certificate") {
		bug.Errorf("it asked nobody to drain: %v", err)
	}
}
