package fanout

// A Session is a router's side of its talk with one hub.
type Session struct {
	router *Router
	send   func(batch []byte)

	// Guarded by router.mu.
	routes map[*route]struct{} // nil once the session has ended
	batch  []byte
}

// Open begins a session. send must not wait or call back, and may not keep the
// batch. An empty one means that the session has ended, and the hub must [Hub.Reset].
func (r *Router) Open(send func(batch []byte)) *Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &Session{router: r, send: send, routes: map[*route]struct{}{}}
	r.sessions[s] = struct{}{}
	return s
}

// Receive takes a batch from [Hub.Requests], and answers at once.
func (s *Session) Receive(batch []byte) {
	r := s.router
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.routes == nil {
		return
	}
	s.add(kindThrough, Message{Seq: r.head})
	if eachEntry(batch, s.handle) != nil {
		s.end()
	}
	s.flush()
}

func (s *Session) handle(e entry) {
	route := s.router.routes[string(e.topic)]
	_, wanted := s.routes[route]
	switch {
	case e.kind == kindWant:
		if route == nil {
			route = s.router.newRoute(string(e.topic))
		}
		if !wanted {
			s.routes[route], route.sessions = struct{}{}, append(route.sessions, s)
		}
		older, from := route.since(e.seq)
		for _, m := range older {
			s.add(kindOlder, m)
		}
		s.add(kindAnswer, Message{Seq: from, Topic: route.topic})
	case e.kind == kindDrop && wanted:
		delete(s.routes, route)
		s.router.unroute(route, s)
	case e.kind == kindSync:
		go s.answerSync(e.seq)
	}
}

func (s *Session) answerSync(question uint64) {
	r := s.router
	<-r.sync()
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.routes != nil {
		s.add(kindThrough, Message{Seq: r.head})
		s.add(kindSynced, Message{Seq: question})
		s.flush()
	}
}

// Close ends the session.
func (s *Session) Close() {
	s.router.mu.Lock()
	defer s.router.mu.Unlock()
	s.end()
}

func (s *Session) end() {
	if s.routes == nil {
		return
	}
	for route := range s.routes {
		s.router.unroute(route, s)
	}
	delete(s.router.sessions, s)
	s.routes, s.batch = nil, nil
	s.send(nil)
}

func (s *Session) add(kind byte, m Message) {
	if overflows(s.batch, m) {
		s.flush()
	}
	s.batch = appendEntry(s.batch, kind, m)
}

func (s *Session) flush() {
	if len(s.batch) > 0 {
		s.sendMarked()
	}
}

func (s *Session) sendMarked() {
	var space [markBytes]byte
	mark, _ := s.router.mark().AppendBinary(space[:0])
	s.batch = appendEntry(s.batch, kindMark, Message{Seq: s.router.expiring, Payload: mark})
	s.send(s.batch)
	s.batch = s.batch[:0]
}
