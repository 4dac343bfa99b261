package clientcert

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/servertls"
	"github.com/tidewater/relay/proxy/internal/testcert"
)

func (r *Revoked) refuses(c *x509.Certificate) bool {
	return r.check([]*x509.Certificate{c}) != nil
}

func TestAListIsReadAsPeopleSaveIt(t *testing.T) {
	root := testcert.NewAuthority(t, "root")
	stolen := root.Issue("stolen")
	text := root.Revoke(stolen)
	block, _ := pem.Decode(text)
	for i, content := range [][]byte{text, block.Bytes, append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...), slices.Concat([]byte("0 notes\n"), root.PEM(), root.Revoke(), []byte("\ufeff"), text)} {
		if r, err := parse(content); err != nil || !r.refuses(stolen.Leaf) || r.refuses(root.Issue("kept").Leaf) {
			t.Errorf("form %d: %v", i, err)
		}
	}
	for i, content := range [][]byte{nil, root.PEM(), block.Bytes[:100], append(root.Revoke(), text[:200]...)} {
		if _, err := parse(content); err == nil {
			t.Errorf("broken form %d is read", i)
		}
	}
}

func TestOpenSSLsListOfVersion1IsRead(t *testing.T) {
	dir := t.TempDir()
	cmd := exec.Command("sh", "-ec", `printf '[ca]\ndefault_ca=a\n[a]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=1\n' >conf; : >index
		new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'; ca='openssl ca -config conf -cert ca.pem -keyfile ca.key'
		$new -subj /O=Works/CN=root -keyout ca.key -out ca.pem
		$new -subj /CN=pump -CA ca.pem -CAkey ca.key -keyout pump.key -out pump.pem
		$ca -revoke pump.pem; $ca -gencrl -out crl.pem; cat pump.pem ca.pem >both.pem`)
	cmd.Dir = dir
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	text, _ := os.ReadFile(filepath.Join(dir, "crl.pem"))
	certs, _ := servertls.ReadCertificates(filepath.Join(dir, "both.pem"))
	r, err := parse(text)
	if err != nil || !r.refuses(certs[0]) || r.refuses(certs[1]) || r.Fault(certs[1:], time.Now()) != nil {
		t.Error(err)
	}
}

func TestAListThatIsOldOrAnothersIsAFault(t *testing.T) {
	root := testcert.NewAuthority(t, "root")
	for _, c := range []struct {
		content []byte
		days    int
		want    string
	}{
		{append(root.Beneath("intermediate").Revoke(), root.Revoke()...), 0, "<nil>"},
		{root.Revoke(), 8, "was to be replaced"},
		{testcert.NewAuthority(t, "other").Revoke(), 0, `it is from "CN=other"`},
		{append(root.Revoke(), testcert.NewAuthority(t, "root").Revoke()...), 0, "not signed with"},
	} {
		r, _ := parse(c.content)
		if got := fmt.Sprint(r.Fault([]*x509.Certificate{root.Leaf}, time.Now().AddDate(0, 0, c.days))); !strings.Contains(got, c.want) {
			t.Errorf("%q lacks %q", got, c.want)
		}
	}
}

func TestAnAuthorityWithNoListIsAFault(t *testing.T) {
	one, other := testcert.NewAuthority(t, "one"), testcert.NewAuthority(t, "other")
	r, _ := parse(one.Revoke())
	if err := r.Fault([]*x509.Certificate{one.Leaf, other.Leaf}, time.Now()); !strings.Contains(fmt.Sprint(err), `no list from "CN=other"`) {
		t.Error(err)
	}
}

func TestAListThatGoesFromTheFileStillBinds(t *testing.T) {
	one, other, path := testcert.NewAuthority(t, "one"), testcert.NewAuthority(t, "other"), filepath.Join(t.TempDir(), "crl.pem")
	pardoned, stolen := one.Issue("pardoned"), other.Issue("stolen")
	write := func(content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write(append(one.Revoke(pardoned), other.Revoke(stolen)...))
	followed, err := LoadRevoked(path)
	if err != nil {
		t.Fatal(err)
	}
	write(one.Revoke())
	for giveUp := time.Now().Add(time.Minute); followed.Current().refuses(pardoned.Leaf); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the new list does not bind")
		}
	}
	if !followed.Current().refuses(stolen.Leaf) {
		t.Error("a revoked client is let in")
	}
}

func BenchmarkLists(b *testing.B) {
	for _, size := range []int{10, 100_000} {
		root, certs := testcert.NewAuthority(b, "root"), make([]tls.Certificate, size)
		for i := range certs {
			certs[i].Leaf = &x509.Certificate{SerialNumber: new(big.Int).Lsh(big.NewInt(int64(i+1)), 128)}
		}
		text, kept := root.Revoke(certs...), root.Issue("kept").Leaf
		r, _ := parse(text)
		b.Run(fmt.Sprint("parse ", size), func(b *testing.B) {
			for b.Loop() {
				_, _ = parse(text)
			}
		})
		b.Run(fmt.Sprint("check ", size), func(b *testing.B) {
			for b.Loop() {
				r.refuses(kept)
			}
		})
	}
}
