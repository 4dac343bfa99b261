package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
)

// System is the host's own Resolver. Package net asks the servers, but it does not say which search domain has answered, so the search is made here.
type System struct{ ResolvConf string }

// FullNames leaves a host as it is if /etc/hosts has it.
func (s System) FullNames(host string) []string {
	if strings.HasSuffix(host, ".") || isInHostsFile(host) {
		return []string{host}
	}
	domains, ndots := s.search()
	var all []string
	for _, domain := range domains {
		if domain = strings.Trim(domain, "."); domain != "" {
			all = append(all, host+"."+domain+".")
		}
	}
	if strings.Count(host, ".") >= ndots {
		return append([]string{host + "."}, all...)
	}
	return append(all, host+".")
}

// isInHostsFile asks a resolver that can reach no server.
func isInHostsFile(host string) bool {
	offline := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }}
	_, err := offline.LookupHost(context.Background(), host)
	return err == nil
}

// search follows resolv.conf(5).
func (s System) search() (domains []string, ndots int) {
	own, _ := os.Hostname()
	_, ownDomain, _ := strings.Cut(own, ".")
	domains, ndots = []string{ownDomain}, 1
	text, _ := os.ReadFile(s.ResolvConf)
	for line := range strings.Lines(string(text)) {
		switch words := strings.Fields(line); {
		case len(words) < 2:
		case words[0] == "search":
			domains = words[1:]
		case words[0] == "domain":
			domains = words[1:2]
		case words[0] == "options":
			for _, option := range words[1:] {
				if digits, ok := strings.CutPrefix(option, "ndots:"); ok {
					ndots, _ = strconv.Atoi(digits)
				}
			}
		}
	}
	return domains, ndots
}

// LookUp is as [Resolver] says.
func (System) LookUp(ctx context.Context, network, fullName string) ([]netip.Addr, error) {
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, network, fullName)
	if dns, ok := errors.AsType[*net.DNSError](err); ok && dns.IsNotFound || errors.As(err, new(*net.AddrError)) { // the latter is for /etc/hosts
		return nil, nil
	}
	return addrs, err
}
