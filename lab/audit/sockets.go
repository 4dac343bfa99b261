package main

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater/relay/server/lab/judge/survey"
)

var socketLine = regexp.MustCompile(`(?m)^(?:\S+ +){4}(\S+) .*\bino:(\d+)`)

// ss lists a gateway's sockets, but for those whose connections have left it.
func (r *round) ss(gateway string, args ...string) string {
	return survey.WithoutUnplugged(r.on(gateway, append([]string{"ss"}, args...)...))
}

// sockets asks a gateway's kernel which worker holds each client's connection. It does without "ss -p",
// which reads every descriptor on the machine. That can take seconds, while a worker is stopped and a drain goes on.
func (r *round) sockets(gateway string) sockets {
	netns := r.lab.node(gateway).Netns
	out, err := exec.Command("ip", "netns", "exec", netns, "ss", "-Htne", "sport >= :7000 and sport <= :7443 and not dst 198.18.3.1:7020").Output()
	r.check(err)
	holders, err := holdersIn("/run/netns/"+netns, "echo", "tidewater", "relay-proxy", "relay-edge")
	r.check(err)
	held := sockets{}
	for _, m := range socketLine.FindAllStringSubmatch(survey.WithoutUnplugged(string(out)), -1) {
		client, err := netip.ParseAddrPort(m[1])
		r.check(err)
		if pid := holders["socket:["+m[2]+"]"]; pid != 0 {
			held[netip.AddrPortFrom(client.Addr().Unmap(), client.Port())] = pid
		}
	}
	r.expect("audit", len(held) > 0, "ss shows no connection on %s", gateway)
	return held
}

// holdersIn maps what some programs in a network namespace have open to their pids. What ends meanwhile is left out.
func holdersIn(netns string, programs ...string) (map[string]int, error) {
	wanted, err := os.Stat(netns)
	if err != nil {
		return nil, err
	}
	holders := map[string]int{}
	processes, err := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		if its, err := os.Stat(dir + "/ns/net"); err != nil || !os.SameFile(its, wanted) {
			continue
		}
		if name, _ := os.ReadFile(dir + "/comm"); !slices.Contains(programs, strings.TrimSpace(string(name))) {
			continue
		}
		pid, _ := strconv.Atoi(filepath.Base(dir))
		descriptors, _ := os.ReadDir(dir + "/fd")
		for _, fd := range descriptors {
			if target, err := os.Readlink(dir + "/fd/" + fd.Name()); err == nil {
				holders[target] = pid
			}
		}
	}
	return holders, err
}
