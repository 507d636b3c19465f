package server

// ClocksHeard returns how many peers' clocks the server knows just now.
func (s *Server) ClocksHeard() int { return len(s.clocks.at(s.uptime())) }
