package server

import "github.com/shardwitness/shardwitness/internal/wire"

func (s *Server) disks() (all []wire.Disk) {
	for _, d := range s.store.Disks() {
		all = append(all, wire.Disk{Path: d.Path, State: d.State, NeedsOperator: d.NeedsOperator(),
			Free: uint64(d.Free), Total: uint64(d.Total), Held: uint64(d.Held), Lost: uint64(d.Lost)})
	}
	return all
}
