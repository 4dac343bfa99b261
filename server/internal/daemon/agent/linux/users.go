package linux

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

// A User is an account on this host.
type User struct {
	Name string
	UID  uint32
}

// LookUpUser takes a name or a number. Package user alone would see only /etc/passwd.
func LookUpUser(key string) (_ User, found bool) {
	uid, err := strconv.ParseUint(key, 10, 32)
	look, query := user.LookupId, map[string]any{"service": dynamicUsers, "uid": uid}
	if err != nil {
		look, query = user.Lookup, map[string]any{"service": dynamicUsers, "userName": key}
	}
	if u, err := look(key); err == nil {
		return parseUser(u.Username, u.Uid)
	}
	if o, found := askSystemd("/run/systemd/userdb/"+dynamicUsers, query); found {
		return o, true
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	line, _ := exec.CommandContext(ctx, "getent", "passwd", "--", key).Output() // nothing, if there is no such user
	if fields := strings.Split(string(line), ":"); len(fields) > 2 {
		return parseUser(fields[0], fields[2])
	}
	return parseUser(key, key)
}

func parseUser(name, number string) (_ User, ok bool) {
	uid, err := strconv.ParseUint(number, 10, 32)
	return User{name, uint32(uid)}, err == nil
}

// askSystemd finds a dynamic user. So would getent, but only on hosts that have libnss-systemd.
func askSystemd(socket string, query map[string]any) (_ User, found bool) {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return User{}, false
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
		return User{}, false
	}
	record := reply.Parameters.Record
	return User{record.UserName, record.UID}, record.UserName != ""
}

// firstUnprivilegedPort is zero, the safe answer, if it cannot tell.
func firstUnprivilegedPort() uint16 {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_unprivileged_port_start")
	port, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 16)
	return uint16(port)
}
