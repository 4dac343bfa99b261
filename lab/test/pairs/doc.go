// Package pairs moves clients together with their connections to a backend, on a real lab.
// The workers are small proxies on relay.Dial. Clients and the backend know nothing of Relay,
// and each checks every byte that the other sent.
package pairs
