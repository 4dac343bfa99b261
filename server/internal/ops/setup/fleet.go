package setup

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/textfile"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// storeMembers is how many of the hosts run the store.
const storeMembers = 3

// A Fleet is a few hosts, each of which is a gateway and a front.
type Fleet struct {
	Hosts map[string]netip.Addr
	Network
	Grace   time.Duration `json:",omitempty"` // or zero for the default
	Example bool          // run the echo service, on port 7000
}

// A Ticket is all that one host needs to join. It has that host's private key.
type Ticket struct {
	Fleet
	Name  string
	Certs map[string][]byte // by file name
}

// Names returns the hosts' names, in order.
func (f Fleet) Names() []string { return slices.Sorted(maps.Keys(f.Hosts)) }

// Stores returns the names of the hosts that run the store.
func (f Fleet) Stores() []string { return f.Names()[:min(len(f.Hosts), storeMembers)] }

// TicketFile returns where WriteTickets puts a host's.
func TicketFile(dir, name string) string { return filepath.Join(dir, name+".json") }

// WriteTickets writes one for each host into dir, under the authority that is there or else a new one.
// On a host that is already in a fleet, it must be that fleet's.
func (f Fleet) WriteTickets(dir string) error {
	kept, _ := textfile.Read(filepath.Join(dir, "ca", pki.CAFile))
	if err := checkAuthority(configDir, kept); err != nil {
		return err
	}
	if err := f.checkRepeat(dir, readMachine("/")); err != nil {
		return err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(filepath.Join(dir, "ca"))
	if errors.Is(err, fs.ErrNotExist) {
		if authority, err = pki.NewAuthority(); err == nil {
			err = authority.Save(filepath.Join(dir, "ca"))
		}
	}
	for _, name := range f.Names() {
		if err == nil {
			err = f.writeTicket(dir, name, authority)
		}
	}
	return err
}

func (f Fleet) writeTicket(dir, name string, authority *pki.Authority) error {
	certs, err := os.MkdirTemp(dir, "certs")
	if err != nil {
		return err
	}
	defer os.RemoveAll(certs)
	roles := fleet.AllRoles // the guide has the operator work on the hosts themselves
	if !slices.Contains(f.Stores(), name) {
		roles &^= fleet.StoreRole
	}
	if err := authority.IssueFor(pki.Lifetime, roles, certs, name, f.Hosts[name]); err != nil {
		return err
	}
	t := Ticket{Fleet: f, Name: name, Certs: map[string][]byte{}}
	for _, file := range certFiles {
		if t.Certs[file], err = os.ReadFile(filepath.Join(certs, file)); err != nil {
			return err
		}
	}
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return durable.Write(TicketFile(dir, name), text, 0o600)
}

var certFiles = []string{pki.CAFile, pki.CertFile, pki.KeyFile}

// ParseTicket reads what WriteTickets wrote.
func ParseTicket(text []byte) (t Ticket, err error) {
	if err := json.Unmarshal(textfile.Decode(text), &t); err != nil || !t.Hosts[t.Name].IsValid() {
		return t, errors.Join(errors.New("this is not a file that 'relay setup' wrote"), err)
	}
	return t, nil
}
