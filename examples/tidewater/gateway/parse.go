package gateway

import (
	"bytes"
	"errors"
	"slices"
)

const maxName = 64

var (
	errUnknown   = errors.New("unknown request")
	errBadName   = errors.New("bad name")
	errNoPayload = errors.New("missing payload")
)

var verbs = []string{"PING", "PUB", "SUB", "UNSUB", "LOGIN"}

// A request is "VERB name", and for PUB a payload after that.
type request struct {
	verb    string
	name    string // a user, topic or token
	payload []byte
}

func parse(line []byte) (request, error) {
	verb, name, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	var payload []byte
	known := slices.IndexFunc(verbs, func(v string) bool { return v == string(verb) })
	if known < 0 {
		return request{}, errUnknown
	} else if verbs[known] == "PUB" {
		var found bool
		if name, payload, found = bytes.Cut(name, []byte(" ")); !found {
			return request{}, errNoPayload
		}
	}
	if len(name) == 0 || len(name) > maxName || bytes.ContainsFunc(name, notInNames) {
		return request{}, errBadName
	}
	return request{verbs[known], string(name), payload}, nil
}

func notInNames(r rune) bool {
	allowed := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '_' || r == '-'
	return !allowed
}
