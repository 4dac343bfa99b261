// Package embedded runs an etcd member inside this process, for fleets that
// have no etcd of their own.
package embedded

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/store"
)

const peerPort = 2380

// Config describes one member.
type Config struct {
	Name    string
	Addr    netip.Addr
	DataDir string
	CertDir string
	Members map[string]netip.Addr // all of them, this one included
}

// Run serves until ctx ends.
func Run(ctx context.Context, c Config) error {
	server, err := embed.StartEtcd(c.etcd())
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer server.Close()
	select {
	case <-ctx.Done():
		return nil
	case err := <-server.Err():
		return err
	case <-server.Server.StopNotify():
		return fmt.Errorf("etcd has stopped")
	}
}

func (c Config) etcd() *embed.Config {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir, cfg.LogLevel = c.Name, c.DataDir, "warn"
	cfg.ListenClientUrls = []url.URL{endpoint(c.Addr, store.ClientPort)}
	cfg.ListenPeerUrls = []url.URL{endpoint(c.Addr, peerPort)}
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = cfg.ListenClientUrls, cfg.ListenPeerUrls

	var cluster []string
	for name, addr := range c.Members {
		peer := endpoint(addr, peerPort)
		cluster = append(cluster, name+"="+peer.String())
	}
	cfg.InitialCluster = strings.Join(cluster, ",")

	cfg.ClientTLSInfo = transport.TLSInfo{
		CertFile:       filepath.Join(c.CertDir, pki.CertFile),
		KeyFile:        filepath.Join(c.CertDir, pki.KeyFile),
		TrustedCAFile:  filepath.Join(c.CertDir, pki.CAFile),
		ClientCertAuth: true,
	}
	cfg.PeerTLSInfo = cfg.ClientTLSInfo

	// Holdings are rewritten whole and often, and nobody needs their history.
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	cfg.MaxRequestBytes = store.MaxRequestSize
	return cfg
}

func endpoint(addr netip.Addr, port uint16) url.URL {
	return url.URL{Scheme: "https", Host: netip.AddrPortFrom(addr, port).String()}
}
