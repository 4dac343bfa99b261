package agent

import (
	"context"
	"errors"
	"net"

	"github.com/tidewater/relay/internal/workerlink"
)

// copiesWithin takes half of what loans and the agent's own descriptors leave.
func copiesWithin(limit int) int { return max(limit/4-ownDescriptors, 0) / 2 }

// keepCopies serves a link for copies. After the worker's exit the keeper comes back as that worker,
// with its user and no more rights. To the Node it is a link that was lost and made again.
func (s *workerServer) keepCopies(ctx context.Context, w *worker, keep *workerlink.Keep, table int) {
	port := keep.GetHello().GetPort()
	log := s.log.With("pid", w.pid, "uid", w.uid, "port", port)
	var err error
	if call(s.mail, func(l *loop) bool { return l.mayServe(beacon{port: uint16(port), uid: w.uid}) }) {
		err = s.keeper.Keep(ctx, w.link, keep, table, log, func(c *net.UnixConn) {
			go s.serve(ctx, s.newWorker(linuxLink{workerlink.New(c), c}, w.pid, w.uid))
		})
	} else {
		s.ops.close(&socket{fd: table})
		err = errors.New("the port is not this user's")
	}
	if err != nil && ctx.Err() == nil {
		s.counters.add(refusedLinks, 1)
		log.Warn("cannot keep a worker's connections if it exits", "error", err)
	}
}
