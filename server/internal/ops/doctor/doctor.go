// Package doctor checks that a host can play its part in a fleet, and says how
// to mend what it cannot. It changes nothing, and is safe on a node that serves.
//
//	privileges ─> kernel ─> link, sysctls ─> certificate ─> store ─> VIPs, peers, paths, clocks
//
// A check is skipped if one that it depends on has failed, so one fault gets one remedy.
package doctor

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Role is a part in a fleet.
type Role string

// The roles.
const (
	Gateway  Role = "gateway"
	Front    Role = "front"
	Operator Role = "operator"
)

// Daemon returns the name of the role's daemon. An operator has none.
func (r Role) Daemon() string {
	return map[Role]string{Gateway: "agent", Front: "front"}[r]
}

// Config is the host's role, and the settings of its daemon.
type Config struct {
	Role     Role
	Stores   []string
	CertDir  string
	Addr     netip.Addr
	Link     string
	PinDir   string
	Cgroup   string
	MTU      int
	Backends []Backend // that must be able to reach the egress addresses
}

// A Status is how a check came out.
type Status string

// The statuses.
const (
	OK      Status = "ok"
	Warning Status = "warning" // it works for now
	Failed  Status = "failed"
	Skipped Status = "skipped"
)

// A Finding is the result of one check.
type Finding struct {
	Check  string `json:"check"`
	Status Status `json:"status"`
	Detail string `json:"detail"`
	Remedy string `json:"remedy,omitempty"`
}

// An exam is what the checks so far have found out.
type exam struct {
	Config
	ctx      context.Context
	findings []Finding

	process process
	id      *pki.Identity
	layout  steering.Layout
	members fleet.Members
	replies []reply
	heard   []peer // those that answer pings
}

type check struct {
	name  string
	roles []Role
	needs []string
	run   func(*exam) Finding
}

var (
	all       = []Role{Gateway, Front, Operator}
	datapaths = []Role{Gateway, Front}
	gateways  = []Role{Gateway}
)

var checks = []check{
	{"daemon", datapaths, nil, (*exam).checkDaemon},
	{"capabilities", datapaths, nil, (*exam).checkCapabilities},
	{"descriptors", gateways, nil, (*exam).checkDescriptors},
	{"privileges", datapaths, nil, (*exam).checkPrivileges},
	{"ebpf", datapaths, []string{"privileges"}, (*exam).checkEBPF},
	{"bpffs", datapaths, []string{"privileges"}, (*exam).checkBPFFS},
	{"tun", gateways, []string{"privileges"}, (*exam).checkTUN},
	{"repair", gateways, []string{"privileges"}, (*exam).checkRepair},
	{"cgroup", gateways, []string{"ebpf"}, (*exam).checkCgroup},
	{"sysctls", gateways, nil, (*exam).checkSysctls},
	{"address", datapaths, nil, (*exam).checkAddress},
	{"link", datapaths, nil, (*exam).checkLink},
	{"programs", datapaths, []string{"ebpf", "bpffs"}, (*exam).checkPrograms},
	{"lro", []Role{Front}, []string{"link"}, (*exam).checkLRO},
	{"queue", gateways, []string{"link"}, (*exam).checkQueue},
	{"firewall", gateways, []string{"ebpf"}, (*exam).checkFirewall},
	{"certificate", all, nil, (*exam).checkCertificate},
	{"renewal", all, []string{"certificate"}, (*exam).checkRenewal},
	{"store", all, []string{"certificate"}, (*exam).checkStore},
	{"fleet", all, []string{"store"}, (*exam).checkFleet},
	{"vips", gateways, []string{"fleet"}, (*exam).checkVIPs},
	{"replies", gateways, []string{"vips", "link"}, (*exam).checkReplies},
	{"peers", all, []string{"fleet"}, (*exam).checkPeers},
	{"buckets", []Role{Gateway, Operator}, []string{"fleet"}, (*exam).checkBuckets},
	{"pings", datapaths, []string{"fleet", "address", "privileges"}, (*exam).checkPings},
	{"mtu", datapaths, []string{"pings", "link"}, (*exam).checkMTU},
	{"merging", gateways, []string{"link", "fleet"}, (*exam).checkMerging},
	{"lease", gateways, []string{"fleet"}, (*exam).checkLease},
	{"legs", gateways, []string{"fleet", "link"}, (*exam).checkLegRoutes},
	{"servers", gateways, []string{"fleet"}, (*exam).checkServers},
	{"egress", gateways, []string{"fleet", "repair"}, (*exam).checkEgress},
	{"clock", all, []string{"fleet"}, (*exam).checkClock},
}

// patience is how long anything has to answer.
const patience = 3 * time.Second

// Examine runs every check for the role.
func Examine(ctx context.Context, c Config) []Finding {
	e := &exam{Config: c, ctx: ctx, process: findProcess(c.Role.Daemon())}
	for _, check := range checks {
		if slices.Contains(check.roles, c.Role) {
			f := e.run(check)
			f.Check = check.name
			e.findings = append(e.findings, f)
		}
	}
	return e.findings
}

func (e *exam) run(c check) Finding {
	for _, earlier := range e.findings {
		if slices.Contains(c.needs, earlier.Check) && (earlier.Status == Failed || earlier.Status == Skipped) {
			return skip("it needs the check of " + earlier.Check)
		}
	}
	return c.run(e)
}

func ok(format string, args ...any) Finding {
	return Finding{Status: OK, Detail: fmt.Sprintf(format, args...)}
}

func skip(why string) Finding { return Finding{Status: Skipped, Detail: why} }

func warn(detail, remedy string) Finding {
	return Finding{Status: Warning, Detail: detail, Remedy: remedy}
}

func fail(detail, remedy string) Finding {
	return Finding{Status: Failed, Detail: detail, Remedy: remedy}
}
