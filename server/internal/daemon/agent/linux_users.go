package agent

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"strings"
	"time"
)

const (
	lookupTimeout = 3 * time.Second
	dynamicUsers  = "io.systemd.DynamicUser"
)

// lookUpUser takes a name or a number. Package user alone would see only /etc/passwd.
func lookUpUser(key string) (_ owner, found bool) {
	uid, err := strconv.ParseUint(key, 10, 32)
	look, query := user.LookupId, map[string]any{"service": dynamicUsers, "uid": uid}
	if err != nil {
		look, query = user.Lookup, map[string]any{"service": dynamicUsers, "userName": key}
	}
	if u, err := look(key); err == nil {
		return parseOwner(u.Username, u.Uid)
	}
	if o, found := askSystemd("/run/systemd/userdb/"+dynamicUsers, query); found {
		return o, true
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	line, _ := exec.CommandContext(ctx, "getent", "passwd", "--", key).Output() // nothing, if there is no such user
	if fields := strings.Split(string(line), ":"); len(fields) > 2 {
		return parseOwner(fields[0], fields[2])
	}
	return parseOwner(key, key)
}

func parseOwner(name, number string) (_ owner, ok bool) {
	uid, err := strconv.ParseUint(number, 10, 32)
	return owner{name, uint32(uid)}, err == nil
}

// askSystemd finds a dynamic user. So would getent, but only on hosts that have libnss-systemd.
func askSystemd(socket string, query map[string]any) (_ owner, found bool) {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return owner{}, false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(lookupTimeout))
	call, _ := json.Marshal(map[string]any{"method": "io.systemd.UserDatabase.GetUserRecord", "parameters": query})
	var reply struct {
		Parameters struct {
			Record struct {
				UserName string
				UID      uint32
			}
		}
	}
	if _, err := conn.Write(append(call, 0)); err != nil || json.NewDecoder(conn).Decode(&reply) != nil {
		return owner{}, false
	}
	record := reply.Parameters.Record
	return owner{record.UserName, record.UID}, record.UserName != ""
}

// firstUnprivilegedPort is zero, the safe answer, if it cannot tell.
func firstUnprivilegedPort() uint16 {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_unprivileged_port_start")
	port, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 16)
	return uint16(port)
}
