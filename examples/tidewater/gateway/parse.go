package gateway

import (
	"bytes"
	"errors"
)

const maxName = 64

var (
	errUnknown   = errors.New("unknown request")
	errBadName   = errors.New("bad name")
	errNoPayload = errors.New("missing payload")
)

// A request is "VERB name", and for PUB a payload after that.
type request struct {
	verb    string
	name    string // a user, topic or token
	payload []byte
}

func parse(line []byte) (request, error) {
	verb, name, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	var payload []byte
	switch string(verb) {
	case "LOGIN", "SUB", "UNSUB", "PING":
	case "PUB":
		var found bool
		if name, payload, found = bytes.Cut(name, []byte(" ")); !found {
			return request{}, errNoPayload
		}
	default:
		return request{}, errUnknown
	}
	if len(name) == 0 || len(name) > maxName || bytes.ContainsFunc(name, notInNames) {
		return request{}, errBadName
	}
	return request{string(verb), string(name), payload}, nil
}

func notInNames(r rune) bool {
	allowed := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '_' || r == '-'
	return !allowed
}
