package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/edge"
	"github.com/tidewater/relay/proxy/edge/balance"
)

// settings come from flags, and from a file whose keys are the flags' names.
type settings struct {
	config      string
	onlyCheck   bool
	metrics     string
	accessLog   string
	stopTimeout time.Duration

	common       listener // the only one, or what those in the file's list begin with
	listeners    []listener
	routes       []edge.Route
	certificates certificates
}

func newSettings() *settings {
	return &settings{certificates: certificates{}, common: listener{checkInterval: 2 * time.Second}}
}

// keys returns the settings that the top of the file may have.
func (s *settings) keys() *flag.FlagSet {
	flags := s.common.keys()
	// Metrics are off since each worker on a host needs a port of its own for them. Give one wherever workers are monitored. There is no gain
	// to measure. See journal/decisions/edge.md.
	flags.StringVar(&s.metrics, "metrics", s.metrics, "the `address` for /metrics")
	// This is off since it holds clients' addresses, and a file needs rotating. Turn it on to trace a client. See journal/decisions/edge-access-log.md.
	flags.StringVar(&s.accessLog, "access-log", s.accessLog, "a `file`, or - for stdout, that gets a line of JSON for each connection that ends")
	// This bounds a stop, and is off since it resets connections that are well. Set it if a restart matters more. See journal/bugs/X34-beside-another-service.md.
	flags.DurationVar(&s.stopTimeout, "stop-timeout", s.stopTimeout, "how long after SIGTERM connections may wait for another worker, before they are reset (default: no limit)")
	return flags
}

func (s *settings) flags() *flag.FlagSet {
	flags := s.keys()
	flags.StringVar(&s.config, "config", "", "a YAML `file` whose keys are these flags' names; SIGHUP reads it again")
	flags.BoolVar(&s.onlyCheck, "check", false, "check the settings and their files, print what would be served, and exit")
	return flags
}

func usage(w io.Writer) {
	fmt.Fprint(w, "Usage: relay-edge --listen :PORT --backend HOST:PORT[,HOST:PORT...] [flags]\n       relay-edge --config FILE [flags]\n\n")
	flags := newSettings().flags()
	flags.SetOutput(w)
	flags.PrintDefaults()
}

func (s *settings) parseFlags(args []string) error {
	flags := s.flags()
	if err := flags.Parse(args); err != nil {
		return fmt.Errorf("%w; see --help", err)
	} else if flags.NArg() > 0 {
		return fmt.Errorf("%q is not a flag; see --help", flags.Arg(0))
	}
	return nil
}

// load reads and checks every setting, and every file that they name. It opens no port.
func load(args []string) (*settings, error) {
	s := newSettings()
	if err := s.parseFlags(args); err != nil {
		return nil, err
	}
	if s.config != "" {
		if err := s.readFile(args); err != nil {
			return nil, err
		}
	}
	if len(s.listeners) == 0 {
		s.listeners = []listener{s.common}
	} else if s.common.listen != "" {
		return nil, fmt.Errorf("%s has a list of listeners, so listen belongs in each of those, and nowhere else", s.config)
	}
	if s.stopTimeout < 0 {
		return nil, errors.New("stop-timeout cannot be negative")
	}
	if err := s.makeRoutes(); err != nil {
		return nil, err
	}
	return s, s.heedFaults()
}

func (s *settings) makeRoutes() error {
	taken := map[uint16]bool{}
	for i, l := range s.listeners {
		route, err := l.route(s.certificates)
		_, port, _ := splitAddress(l.listen) // route has checked it
		if err == nil && slices.ContainsFunc(s.listeners[:i], func(earlier listener) bool { return mayClash(earlier.listen, l.listen) }) {
			err = fmt.Errorf("two listeners have port %d, so each needs an IP address of its own, and only one may have none", port)
		}
		if err != nil {
			return fmt.Errorf("%s%w", l.origin, err)
		}
		taken[port], s.routes = true, append(s.routes, route)
	}
	if s.metrics == "" {
		return nil
	}
	if _, port, err := splitAddress(s.metrics); err != nil {
		return fmt.Errorf("metrics: %w", err)
	} else if taken[port] {
		return fmt.Errorf("metrics: port %d is a listener's", port)
	}
	return nil
}

func (s *settings) describe(w io.Writer) {
	unset := []string{"", "false", "0", balance.LeastConnections.String()}
	if s.accessLog != "" {
		fmt.Fprintf(w, "access-log: %s\n", s.accessLog)
	}
	for _, l := range s.listeners {
		fmt.Fprintf(w, "%s -> %s\n", l.listen, &backendList{entries: &l.backends})
		l.keys().VisitAll(func(f *flag.Flag) {
			if value := f.Value.String(); !slices.Contains(unset, value) && (value != "0s" || f.Name == "check-interval") && f.Name != "listen" && f.Name != "backend" {
				fmt.Fprintf(w, "  %s: %s\n", f.Name, value)
			}
		})
		for _, r := range l.rules {
			fmt.Fprintf(w, "  route %s\n", r)
		}
	}
}
