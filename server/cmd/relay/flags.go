package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

// fleetFlags say how to reach a fleet's store.
type fleetFlags struct {
	stores []string
	certs  string
	id     *pki.Identity // in place of the files
}

func (f *fleetFlags) register(cmd *cobra.Command) {
	listFlag(cmd, &f.stores, "store", "the stores, each as host or host:port")
	registerCerts(cmd, &f.certs)
	registerConfig(cmd)
}

func registerCerts(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "certs", "/etc/relay", "the directory with ca.pem, cert.pem and key.pem")
}

func (f *fleetFlags) load() (*pki.Identity, error) {
	if len(f.stores) == 0 {
		return nil, cli.BadUsage(errors.New("say where the store is, with --store, $RELAY_STORE or 'store' in " + defaultConfig))
	}
	if f.id != nil {
		return f.id, nil
	}
	return pki.Load(f.certs)
}

func (f *fleetFlags) connect() (*store.Store, *pki.Identity, error) {
	id, err := f.load()
	if err != nil {
		return nil, nil, err
	}
	s, err := store.Connect(f.stores, id, nil)
	return s, id, err
}

func registerName(cmd *cobra.Command, name *string) {
	host, _ := os.Hostname()
	cmd.Flags().StringVar(name, "name", host, "this node's name in the fleet")
}

func registerAddr(cmd *cobra.Command, addr *netip.Addr) {
	cmd.Flags().Func("addr", "this node's IPv4 `address`", func(s string) (err error) {
		*addr, err = parseIPv4(s)
		return err
	})
}

func registerDatapath(cmd *cobra.Command, link, pinDir *string, mtu *int) {
	cmd.Flags().IntVar(mtu, "mtu", 1500, "the largest packet that passes between all fronts and gateways; the link's own MTU applies if it is less")
	cmd.Flags().StringVar(link, "link", "eth0", "the link that carries the service's traffic")
	cmd.Flags().StringVar(pinDir, "pin-dir", "/sys/fs/bpf/relay", "where the datapath is pinned, so that it outlives the daemon")
}

func registerCgroup(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "cgroup", "/sys/fs/cgroup", "the cgroup v2 `directory` that has the agent and every worker but root's, where the agent keeps a frozen socket from being bound to another port")
}

func deadlineFlag(cmd *cobra.Command, deadline *time.Duration, usage string) {
	cmd.Flags().Func("deadline", usage, func(s string) (err error) {
		if *deadline, err = time.ParseDuration(s); err == nil && *deadline <= 0 {
			return errors.New("it must be more than zero")
		}
		return err
	})
}

// This lets a drain finish beside connections that cannot move. It is off since it cuts their clients off. Give it when
// the host must go anyway, and those clients can reconnect. There is no gain to measure. See journal/decisions/deadlines.md.
func evictFlag(cmd *cobra.Command, rate *int) {
	cmd.Flags().Func("evict", "end the connections that cannot move, at no more than this `rate`, such as 100/s", func(s string) (err error) {
		if *rate, err = strconv.Atoi(strings.TrimSuffix(s, "/s")); err != nil || *rate < 1 || *rate > 1e6 {
			return errors.New("it must be from 1/s to 1000000/s")
		}
		return nil
	})
}

// splitList takes a list as people type it. No name, address or port has any of these in it.
func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) })
}

type typedList struct{ pflag.Value }

func (l typedList) Set(list string) error { return l.Value.Set(strings.Join(splitList(list), ",")) }

func listFlag(cmd *cobra.Command, items *[]string, name, usage string) {
	cmd.Flags().StringSliceVar(items, name, nil, usage)
	flag := cmd.Flags().Lookup(name)
	flag.Value, flag.DefValue = typedList{flag.Value}, ""
}

var spacedEquals = regexp.MustCompile(`\s*=\s*`)

// namedAddrs registers a flag that takes a list of NAME=ADDRESS, and may be repeated.
func namedAddrs(cmd *cobra.Command, flag, usage string) map[string]netip.Addr {
	addrs := map[string]netip.Addr{}
	cmd.Flags().Func(flag, usage+", as `NAME=ADDRESS`; repeat it for each", func(list string) (err error) {
		for _, s := range splitList(spacedEquals.ReplaceAllString(list, "=")) {
			name, addr, _ := strings.Cut(s, "=")
			if addrs[name].IsValid() {
				return fmt.Errorf("%s is given twice", name)
			}
			if addrs[name], err = parseIPv4(addr); err != nil {
				return err
			}
		}
		return nil
	})
	return addrs
}

func parseIPv4(s string) (netip.Addr, error) {
	addr, err := netip.ParseAddr(s)
	if err != nil || !addr.Is4() {
		return addr, fmt.Errorf("%q is not an IPv4 address", s)
	}
	return addr, nil
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}
