package grip

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"
)

const defaultKeepAlive = 55 // seconds

var (
	// Ignoring a filter would send a client what it was not meant to have.
	errFilters = errors.New("a channel's filters are not supported")
	// Ignoring it would deliver out of the order that it asks for.
	errPrevID = errors.New("prev-id is not supported: leave it out, and publish a channel's items one call after another")
)

// A KeepAlive is a message for a client that has had no other for Period.
type KeepAlive struct {
	Message
	Period  time.Duration
	Regular bool // it is sent whatever else is
	AsPong  bool `json:",omitempty"` // its Kind is then Ping, which is what an older proxy sends
}

// Frame returns what is to be sent.
func (k *KeepAlive) Frame() Message {
	if k.AsPong {
		return Message{Pong, k.Content}
	}
	return k.Message
}

func newKeepAlive(m Message, seconds int32, mode string) (*KeepAlive, error) {
	if seconds < 0 || mode != "" && mode != "idle" && mode != "interval" {
		return nil, errors.New("its timeout cannot be negative, and its mode must be idle or interval")
	}
	k := &KeepAlive{m, time.Duration(cmp.Or(seconds, defaultKeepAlive)) * time.Second, mode == "interval", m.Kind == Pong}
	if k.AsPong {
		k.Kind = Ping
	}
	return k, nil
}

// A Control is the backend's instruction about a WebSocket.
type Control struct {
	Type      string
	Channel   string     // of subscribe and unsubscribe
	KeepAlive *KeepAlive `json:"-"` // of keep-alive; nil turns it off
}

type control struct {
	Control
	content
	Filters     []string
	Timeout     int32
	Mode        string
	MessageType string `json:"message-type"`
}

// ParseControl reads what follows "c:" in a TEXT event.
func ParseControl(text []byte) (Control, error) {
	var c control
	err := json.Unmarshal(text, &c)
	switch {
	case err != nil:
	case len(c.Filters) > 0:
		err = errFilters
	case c.Type == "subscribe" || c.Type == "unsubscribe":
		err = checkChannel(c.Channel)
	case c.Type == "keep-alive":
		c.KeepAlive, err = c.keepAlive()
	case c.Type == "detach":
	case c.Type == "set-meta" || c.Type == "session": // only filters and a store of sessions would read them
	default:
		err = errors.New("its type is not supported")
	}
	if err != nil {
		return Control{}, fmt.Errorf("the control message %.60q: %w", text, err)
	}
	return c.Control, nil
}

func (c control) keepAlive() (*KeepAlive, error) {
	if c.Text == nil && c.Binary == nil {
		return nil, nil
	} else if c.MessageType == "" && utf8.Valid(c.Binary) {
		c.MessageType = "text" // even for content-bin, as in Pushpin
	}
	m, err := c.message(c.MessageType)
	if err != nil {
		return nil, err
	}
	return newKeepAlive(m, c.Timeout, c.Mode)
}
