// Package keeper lets connections outlive a worker that closes its listener and exits.
//
// Such a worker gives the agent a copy of each socket that no application is serving, on a link of
// their own. The copies mean nothing while it lives. When that link ends, a [Table] that the two share says
// which are still good. The keeper then links to the agent as the worker itself would
// have, and retires: it answers for those sockets until other workers have them all.
// Meanwhile it leaves copies for the next agent in the same way, in case this one stops or crashes.
package keeper
