package server

import "github.com/shardwitness/shardwitness/internal/protocol/trust"

// CutsDigest returns what the server names when it asks its peers for their cuts.
func (s *Server) CutsDigest() trust.Digest { return s.store.Cuts().Digest }

// RemoteBytes returns how much the server has moved to its remote store.
func (s *Server) RemoteBytes() int64 { return s.store.Stats().RemoteBytes }
