package setup

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/textfile"
)

// checkAuthority refuses an authority that the host with its certificates in dir does not
// trust: that would cut it off from its fleet. A host that trusts none yet takes any.
func checkAuthority(dir string, authority []byte) error {
	path := filepath.Join(dir, pki.CAFile)
	trusted, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(trusted) == 0 {
		return nil
	}
	offered, _ := pem.Decode(authority)
	for block, rest := pem.Decode(trusted); block != nil && offered != nil; block, rest = pem.Decode(rest) {
		if bytes.Equal(block.Bytes, offered.Bytes) {
			return nil
		}
	}
	return fmt.Errorf("this host belongs to a fleet with another authority, so nothing was changed. To renew its certificates, "+
		"run 'relay setup' beside the directory that it made the first time, or name that with --out. To leave that fleet for good, remove %s first", path)
}

func (t Ticket) installCertificates(say func(string)) error {
	owner, err := user.Lookup("relay")
	if err != nil {
		return fmt.Errorf("install Relay's package first: %w", err)
	}
	uid, err := strconv.Atoi(owner.Uid)
	if err != nil {
		return err
	}
	return t.writeCertificates(configDir, uid, say)
}

func (t Ticket) writeCertificates(dir string, uid int, say func(string)) error {
	if err := checkAuthority(dir, t.Certs[pki.CAFile]); err != nil {
		return err
	}
	names := []string{pki.CertFile, pki.KeyFile}
	// The host's own list may have a second authority, for a rotation.
	if trusted, _ := os.ReadFile(filepath.Join(dir, pki.CAFile)); len(trusted) == 0 {
		names = certFiles
	} else if t.isOutlastedBy(dir) {
		say("keeping " + filepath.Join(dir, pki.CertFile) + ", which expires later than this one")
		return nil
	}
	for _, name := range names {
		path := filepath.Join(dir, name)
		if err := errors.Join(durable.Edit(path, t.Certs[name], 0o600), os.Chown(path, uid, -1), durable.Sync(path)); err != nil {
			return err
		}
	}
	return nil
}

// isOutlastedBy reports whether dir has a sound certificate for the same host, that is newer than the ticket's.
func (t Ticket) isOutlastedBy(dir string) bool {
	id, err := pki.Load(dir)
	if err != nil || id.AuthorityExpiry().IsZero() {
		return false
	}
	has := id.Certificate()
	offered, err := tls.X509KeyPair(t.Certs[pki.CertFile], t.Certs[pki.KeyFile])
	return err == nil && has.NotAfter.After(offered.Leaf.NotAfter) &&
		has.VerifyHostname(t.Name) == nil && has.VerifyHostname(t.Hosts[t.Name].String()) == nil
}
