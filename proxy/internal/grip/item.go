package grip

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"
)

// The formats in which an item may be published. A connection takes one of them.
const (
	WebSocketFormat = "ws-message"
	StreamFormat    = "http-stream"
)

const (
	// MaxContent keeps an item well inside one NATS message.
	MaxContent = 512 << 10
	maxChannel = 1024
)

// ErrTooLarge matches the error for an item of more than MaxContent.
var ErrTooLarge = errors.New("the content is over 512 KiB")

// Topic names the log's topic for one format of a channel.
func Topic(format, channel string) string { return format + " " + channel }

func checkChannel(name string) error {
	if name == "" || len(name) > maxChannel || !utf8.ValidString(name) {
		return fmt.Errorf("a channel needs a name of 1 to %d bytes of UTF-8", maxChannel)
	}
	return nil
}

// An Item is one format of something published.
type Item struct {
	Topic, ID string
	Message
}

type formats struct {
	WebSocket *format         `json:"ws-message"`
	Stream    *format         `json:"http-stream"`
	Response  json.RawMessage `json:"http-response"` // nothing subscribes to it, but libraries send it beside the others
}

type format struct {
	Action, Type, Reason string
	Code                 uint16
	Filters              []string `json:"content-filters"`
	content
}

type content struct {
	Text   *string `json:"content"`
	Binary []byte  `json:"content-bin"`
}

var messageTypes = map[string]Kind{"text": Text, "binary": Binary, "ping": Ping, "pong": Pong}

// message makes one of the named type. With no name, the field that has the content decides.
func (c content) message(typ string) (m Message, err error) {
	kind := messageTypes[typ]
	switch {
	case typ != "" && kind == 0:
		return m, fmt.Errorf("%.40q is not a type of message", typ)
	case c.Binary != nil:
		m = Message{cmp.Or(kind, Binary), c.Binary}
	case c.Text != nil:
		m = Message{cmp.Or(kind, Text), []byte(*c.Text)}
	case kind == Ping || kind == Pong:
		m.Kind = kind
	default:
		return m, errors.New("it needs content or content-bin")
	}
	if len(m.Content) > MaxContent {
		return m, ErrTooLarge
	}
	return m, m.Check()
}

func (f *format) message() (Message, error) {
	switch {
	case len(f.Filters) > 0:
		return Message{}, errors.New("content-filters are not supported")
	case f.Action == "close":
		m := Closing(f.Code, f.Reason)
		return m, m.Check()
	case f.Action != "" && f.Action != "send":
		return Message{}, fmt.Errorf("the action %.40q is not supported", f.Action)
	}
	return f.content.message(f.Type)
}

type published struct {
	Channel, ID string
	PrevID      string `json:"prev-id"`
	Unordered   bool   `json:"no-seq"` // so prev-id does not count
	Formats     *formats
	formats     // older libraries put them here
}

// split returns an item for each format that has subscribers.
func (p published) split() (items []Item, err error) {
	f := cmp.Or(p.Formats, &p.formats)
	if f.WebSocket == nil && f.Stream == nil && f.Response == nil {
		return nil, errors.New("it has no format")
	} else if p.PrevID != "" && !p.Unordered && (f.WebSocket != nil || f.Stream != nil) {
		return nil, errPrevID
	} else if f.Stream != nil {
		f.Stream.Type, f.Stream.Code, f.Stream.Reason = "", 0, "" // only a WebSocket has them
	}
	err = checkChannel(p.Channel)
	add := func(name string, f *format) {
		if f != nil && err == nil {
			var m Message
			m, err = f.message()
			items = append(items, Item{Topic(name, p.Channel), p.ID, m})
		}
	}
	add(WebSocketFormat, f.WebSocket)
	add(StreamFormat, f.Stream)
	return items, err
}

// ParseItems returns all the items of a publish call, or none.
func ParseItems(body []byte) (items []Item, err error) {
	var call struct{ Items []published }
	if !utf8.Valid(body) { // which Unmarshal would mend, silently
		return nil, errors.New("the body is not UTF-8; bytes go in content-bin")
	} else if err := json.Unmarshal(body, &call); err != nil {
		return nil, err
	} else if call.Items == nil {
		return nil, errors.New("the body has no items")
	}
	for i, item := range call.Items {
		more, err := item.split()
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", i, err)
		}
		items = append(items, more...)
	}
	return items, nil
}
