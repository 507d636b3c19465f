package spool

import (
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// The log keeps saved records that some server may lack (R31), among thousands that all servers have.
// A start takes up those of the last passedEpochs. It takes up older ones only as far as
// the state names them, in the position of UnconfirmedSource.

// UnconfirmedSource is a source of the spool's own, and no input's.
const UnconfirmedSource = "\x00unconfirmed"

// FirstRecentEpoch returns the oldest epoch about which a start from s asks all servers.
func (s *State) FirstRecentEpoch() uint32 { return max(s.Epoch, passedEpochs) - passedEpochs + 1 }

// SetUnconfirmed records which servers may lack records before FirstRecentEpoch, and from which epoch on.
func (s *State) SetUnconfirmed(servers disperse.Set, oldest uint32) {
	if servers == 0 && Find(s.Sources, UnconfirmedSource) < 0 {
		return
	}
	var position []byte
	if servers != 0 {
		position = codec.U32(codec.U16(nil, uint16(servers)), oldest)
	}
	s.Sources = Merge(s.Sources, []Source{{Name: UnconfirmedSource, Position: position}})
}

// newStream returns a stream that has nothing in the log.
func newStream(saved State) *Stream {
	stream := &Stream{Saved: saved, Last: saved}
	if index := Find(saved.Sources, UnconfirmedSource); index >= 0 {
		r := codec.NewReader(saved.Sources[index].Position)
		stream.unconfirmedOn = disperse.Set(r.U16())
		stream.unconfirmedFrom = r.U32()
	}
	return stream
}

// MayLack returns the servers that may lack saved records of an epoch.
func (s *Stream) MayLack(epoch uint32) disperse.Set {
	switch {
	case epoch >= s.Saved.FirstRecentEpoch():
		return disperse.Everyone
	case epoch >= s.unconfirmedFrom:
		return s.unconfirmedOn
	}
	return 0
}

// addPassed takes up a saved record. Beyond mostPassed, the oldest make way unless they are recent.
func (s *Stream) addPassed(record Pending) {
	isCrowded := len(s.Passed) >= mostPassed && s.Passed[0].Epoch < s.Saved.FirstRecentEpoch()
	if isCrowded {
		s.Passed[0] = Pending{}
		s.Passed = s.Passed[1:]
	}
	s.Passed = append(s.Passed, record)
}
