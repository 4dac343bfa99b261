package workerlink

import "strings"

// maxReason bounds a reason, which may quote the application's error. An agent keeps one for each socket, logs it, and sends it to its peers.
const maxReason = 512

// Sendable returns the start of a reason, and keeps no reference to the rest. A string that is not UTF-8 would end the link.
func Sendable(reason string) string {
	if len(reason) > maxReason {
		reason = strings.Clone(reason[:maxReason])
	}
	return strings.ToValidUTF8(reason, "?")
}
