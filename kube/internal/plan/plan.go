// Package plan turns Services into the edge's listeners. The controller makes a plan, and each edge's parent carries it out.
package plan

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"k8s.io/apimachinery/pkg/types"

	"github.com/tidewater/relay/server/internal/control/durable"
)

// A Plan is all that the edges serve.
type Plan struct {
	Listeners []Listener `json:"listeners"`
	// Closed have no more than Listen, TLS and Gone. An edge that began before they closed still has their ports.
	Closed []Listener `json:"closed,omitempty"`
}

// A Listener is one port of a Service.
type Listener struct {
	Service  string            `json:"service,omitempty"` // NAMESPACE/NAME
	UID      types.UID         `json:"uid,omitempty"`     // the Service's, for Events
	Listen   netip.AddrPort    `json:"listen"`
	Settings map[string]string `json:"settings,omitempty"`
	TLS      bool              `json:"tls,omitempty"`
	PEM      []byte            `json:"pem,omitempty"` // the chain and the key
	Backends []Backend         `json:"backends,omitempty"`
	// Gone is when its Service gave it up.
	Gone time.Time `json:"gone,omitzero"`
}

// A Backend is as in the edge's file.
type Backend struct {
	Addr   netip.AddrPort `json:"addr"`
	Weight int            `json:"weight"`
}

// Parse takes no text for an empty plan.
func Parse(text []byte) (p Plan, _ error) {
	if len(text) == 0 {
		return p, nil
	}
	if err := json.Unmarshal(text, &p); err != nil {
		return p, fmt.Errorf("read the edge's plan: %w", err)
	}
	return p, nil
}

// Marshal gives equal plans the same text.
func (p Plan) Marshal() []byte {
	text, _ := json.Marshal(p) // every field can be
	return text
}

// Write puts the settings of relay-edge in dir, with the certificates that they name, and returns their file.
func Write(dir string, listeners []Listener) (string, error) {
	var items []map[string]any
	for _, l := range listeners {
		item := map[string]any{"listen": l.Listen, "backend": append([]Backend{}, l.Backends...)}
		for key, value := range l.Settings {
			item[key] = value
		}
		if l.TLS {
			path := filepath.Join(dir, fmt.Sprintf("%v-%d.pem", l.Listen.Addr(), l.Listen.Port()))
			if err := durable.Write(path, l.PEM, 0o600); err != nil {
				return "", err
			}
			item["cert"] = path
		}
		items = append(items, item)
	}
	text, _ := json.MarshalIndent(map[string]any{"listeners": items}, "", " ") // JSON is YAML
	path := filepath.Join(dir, "edge.yaml")
	return path, durable.Write(path, text, 0o600)
}
