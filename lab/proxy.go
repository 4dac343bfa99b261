package lab

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/lab/machine"
)

const (
	proxyName    = "relay-proxy"
	proxyPort    = 7080
	proxyTLSPort = 7443

	// These are on the backbone's machine. The proxies share its log with Tidewater.
	backendPort = 8081
	publishPort = 5561
)

// ProxyStatus says where to start the proxies' backend, and where that publishes.
type ProxyStatus struct {
	Netns      string `json:"netns"`
	Backend    string `json:"backend"`
	PublishURL string `json:"publish_url"`
}

func (l *Lab) proxyStatus() *ProxyStatus {
	if !l.options.Proxy {
		return nil
	}
	return &ProxyStatus{l.backbone.machine.Name, l.onBackbone(backendPort), "http://" + l.onBackbone(publishPort)}
}

func (l *Lab) onBackbone(port int) string { return fmt.Sprint(l.backbone.addr(), ":", port) }

func (l *Lab) proxyArgs() []string {
	return []string{
		"--backend", "http://" + l.onBackbone(backendPort), "--nats", l.onBackbone(natsPort), "--publish", "",
		"--listen", fmt.Sprint(":", proxyPort), "--listen-tls", fmt.Sprint(":", proxyTLSPort),
		"--cert", l.serviceFile(pki.CertFile), "--key", l.serviceFile(pki.KeyFile),
	}
}

// startPublishing runs a proxy with no clients beside the backend, so that no gateway's fault stops publishing.
func (l *Lab) startPublishing(ctx context.Context) error {
	if !l.options.Proxy {
		return nil
	}
	args := []string{"--listen", "", "--nats", l.onBackbone(natsPort), "--publish", l.onBackbone(publishPort), "--publish-without-key"}
	child, err := l.backbone.machine.Start(machine.Program{Role: proxyName, Path: l.bin(proxyName), Args: args, Env: []string{maxProcs(4), l.logSecret()}, Unprivileged: true})
	if err != nil {
		return err
	}
	return listening(child, publishPort).await(ctx)
}

// RestartBackbone stops the message log and the proxy that publishes to it, and starts both again.
func (l *Lab) RestartBackbone(ctx context.Context) error {
	if err := machine.End(syscall.SIGTERM, retireTimeout, programsOn(l.backbone.machine)...); err != nil {
		return err
	}
	log, err := l.startDaemon(l.backbone, l.backbone.role)
	if err == nil {
		err = log.await(ctx)
	}
	if err != nil {
		return err
	}
	return l.startPublishing(ctx)
}

// RestartProxies stops and starts a gateway's proxies one at a time, as their units would.
func (l *Lab) RestartProxies(ctx context.Context, gateway string) error {
	n, err := l.node(gateway)
	if err != nil {
		return err
	}
	s := l.services(n)[slices.IndexFunc(l.services(n), func(s service) bool { return s.program.Role == proxyName })]
	for _, old := range inRole(n.machine, proxyName) {
		if err := syscall.Kill(old.PID, syscall.SIGTERM); err != nil {
			return err
		}
		err := poll(ctx, func() error {
			if slices.Contains(inRole(n.machine, proxyName), old) {
				return fmt.Errorf("proxy %d has not exited", old.PID)
			}
			return nil
		})
		if err != nil {
			return err
		}
		child, err := n.machine.Start(s.program)
		if err != nil {
			return err
		}
		if err := listening(child, s.ports...).await(ctx); err != nil {
			return err
		}
	}
	return nil
}
