package linux

import (
	"log/slog"

	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/peek"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// quietSockets returns nil if this host cannot read sockets in place.
func quietSockets(reader *peek.Reader, repairer *repair.Host, legs legRoutes, log *slog.Logger) host.Quiet {
	if err := reader.Problem(); err != nil {
		log.Warn("moves will be slower, since every socket must be lent", "error", err)
		return nil
	}
	return linuxQuiet{repairer, reader, legs}
}

type linuxQuiet struct {
	*repair.Host
	reader *peek.Reader
	legs   legRoutes
}

// Read calls no leg quiet that a dump would refuse for its route. It is then lent, and that dump says why.
func (q linuxQuiet) Read(sockets []peek.Socket, mark uint64) error {
	err := q.reader.Read(sockets, mark)
	for i := range sockets {
		if s := &sockets[i]; s.Condition == peek.Quiet && q.legs.check(s.Local, s.Remote, s.User) != nil {
			s.Condition = peek.Busy
		}
	}
	return err
}
