package config

import (
	"log/slog"
	"net/netip"
	"os"
)

// A StoreMember is what "relay store" has settled from its flags, the
// environment and the file. It passes that to relay-store, as JSON.
type StoreMember struct {
	Name       string
	Zone       string
	Addr       netip.Addr
	Listen     netip.Addr
	Members    map[string]netip.Addr
	Exposed    []netip.Prefix
	CertDir    string
	DataDir    string
	RunDir     string
	WaitForAll bool
	Log        Log
}

// Log says what a daemon logs, and how.
type Log struct {
	Level slog.Level
	JSON  bool
}

// Logger returns the log of a daemon. In JSON, which is for collectors that
// mix many logs, every line says whose it is.
func (l Log) Logger(daemon, node string) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.Level}
	if l.JSON {
		return slog.New(slog.NewJSONHandler(os.Stderr, options)).With("daemon", daemon, "node", node)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}
