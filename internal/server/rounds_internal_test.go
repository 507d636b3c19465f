package server

import "github.com/shardwitness/shardwitness/internal/server/beat"

// Rounds returns those in which the server reads busy relays.
func (s *Server) Rounds() *beat.Rounds { return s.rounds }
