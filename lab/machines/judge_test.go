package machines

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/judge/history"
)

const listed = `off gw1 100.000
LISTEN 0 65535 *:7001 *:*
ESTAB 0 0 [::ffff:203.0.113.1]:7001 [::ffff:198.19.1.1]:40000
ESTAB 0 0 [::ffff:203.0.113.1]%if2147483647:7001 [::ffff:198.19.1.1]:40002
back gw1 120.000
`

func TestOnlyAPowerLossThatTookItExcusesALostConnection(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	other := netip.MustParseAddrPort("198.19.1.1:40001")
	loss, err := ReadPowerLoss(strings.NewReader(listed))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		change  func(*history.Record)
		excused bool
	}{
		"it was listed":                   {func(*history.Record) {}, true},
		"it was refused during a boot":    {func(c *history.Record) { c.Local, c.NeverConnected = other, true }, true},
		"it was refused after the boot":   {func(c *history.Record) { c.Local, c.NeverConnected, c.Ended = other, true, at(121) }, false},
		"it was not listed":               {func(c *history.Record) { c.Local = other }, false},
		"it had moved away":               {func(c *history.Record) { c.Local = netip.AddrPortFrom(other.Addr(), 40002) }, false},
		"it was to another port":          {func(c *history.Record) { c.Protocol = "tls" }, false},
		"it ended before":                 {func(c *history.Record) { c.Ended = at(99) }, false},
		"it used the tuple later":         {func(c *history.Record) { c.Began = at(101) }, false},
		"it was closed, not reset":        {func(c *history.Record) { c.Ending = history.Closed }, false},
		"it outlived the gateway":         {func(c *history.Record) { c.Rounds = append(c.Rounds, c.Rounds[0]) }, false},
		"only its failed step came later": {func(c *history.Record) { c.Role, c.Rounds = history.Visitor, append(c.Rounds, c.Rounds[0]) }, true},
		"it hung":                         {func(c *history.Record) { c.Ending = history.Open }, false},
		"it got a wrong byte":             {func(c *history.Record) { c.Wrong = 1 }, false},
		"it had a gap":                    {func(c *history.Record) { c.Missing++ }, false},
		"its login was served twice":      {func(c *history.Record) { c.Logins = 0 }, false},
	} {
		c := history.Record{
			Protocol: "tcp", Local: netip.MustParseAddrPort("198.19.1.1:40000"), Began: at(50), Ended: at(110), Ending: history.Reset,
			Logins: 1, Missing: 1, Owed: 1, Rounds: []history.Round{{Got: history.Volume{Deliveries: 1}}},
		}
		test.change(&c)
		r := Judge([]Seen{saved(t, c)}, []PowerLoss{loss}, nil)
		if excused := len(r.Violations) == 0 && len(r.Lost) == 1; excused != test.excused {
			t.Errorf("%s: lost %v, violations %v", name, r.Lost, r.Violations)
		}
	}
}

func saved(t *testing.T, c history.Record) Seen {
	seen := Seen{Origin: time.Unix(50, 0), Round: 55 * time.Second, LoginsBefore: 7, LoginsAfter: 8}
	seen.Records = []history.Record{c}
	var file bytes.Buffer
	if err := seen.Write(&file); err != nil {
		t.Fatal(err)
	}
	seen, err := ReadSeen(&file)
	if err != nil {
		t.Fatal(err)
	}
	return seen
}
