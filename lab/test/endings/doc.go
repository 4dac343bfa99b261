// Package endings crosses every way for a connection to end with every way for it to be
// disturbed, on a real lab, and holds what both sides recorded to two rules:
//
//   - Input. Bytes that a client saw acknowledged reach an application, with its state, and
//     before a drain or a Retire says that it is done.
//   - Output. A client that reads to the end gets all that Write accepted, and then a clean end.
//
// A fault is repeated until it has struck a drain in which every transport and ending was under way.
// The seed fixes the clients and the faults, but not how they interleave. Try others with -seed.
package endings
