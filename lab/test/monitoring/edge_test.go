package monitoring

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"

	"github.com/tidewater/relay/server/lab/labtest"
)

// startEdge runs one beside Prometheus, and apart from the fleet, so that the edge's queries have series too.
func (w *watched) startEdge() {
	const metrics = "127.0.0.1:9301"
	server := httptest.NewTLSServer(nil)
	server.Close()
	cert, file := server.TLS.Certificates[0], filepath.Join(w.t.TempDir(), "site.pem")
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	edge := w.Command("backbone", "env", "RELAY_AGENT="+file+".none", filepath.Join(labtest.BinDir(w.t), "relay-edge"),
		"--listen", "127.0.0.1:8443", "--cert", file, "--backend", metrics, "--metrics", metrics)
	if err := errors.Join(err, os.WriteFile(file, text, 0o600), edge.Start()); err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { _, _ = edge.Process.Kill(), edge.Wait() })
	w.AddEdge(metrics)
}
