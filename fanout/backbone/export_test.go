package backbone

func MostCallers(n int) Option { return func(s *Server) { s.mostCallers = n } }
