package wire

import (
	"math"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// What an operator needs of a server, besides its Status and its Voting.
const (
	KindAskAccount Kind = iota + 78
	KindAccount
)

// AskAccount is answered by Account. Any identity of the cluster may ask.
type AskAccount struct {
	// TryDisk has the server make a small synced write soon, which a later Account shows.
	TryDisk bool
}

func (*AskAccount) Kind() Kind               { return KindAskAccount }
func (m *AskAccount) Append(b []byte) []byte { return codec.Bool(b, m.TryDisk) }
func (m *AskAccount) Read(r *codec.Reader)   { m.TryDisk = r.Bool() }

// Never is the age of something that has not happened.
const Never time.Duration = math.MaxInt64

// Account is a server's own claim (R24).
type Account struct {
	// LevelAgo says that it holds all that was saved until so long ago, apart from what Lost counts.
	// It is Never from each start, pause or loss until the server has found that out.
	LevelAgo time.Duration
	// AwaitsFiles says that something which it had is on a disk or in a remote store that it cannot find.
	AwaitsFiles bool
	// Lost counts the runs of entries that it lacks and cannot get, although their host has signed that
	// they were saved. It leaves out those whose loss the operator has accepted. FirstLost names one.
	Lost      uint64
	FirstLost string
	// ErasedOnHold counts the lives of which it has erased epochs that its peers keep for a legal hold (R33).
	ErasedOnHold uint64
	// UncheckedFor is the longest that any of its stored bytes may have gone unread.
	UncheckedFor time.Duration

	// WroteAgo is the age of its last try of the data folder's disk that has succeeded.
	WroteAgo time.Duration
	// WriteFault says why it cannot write although it may have room, or is empty.
	WriteFault string
	// Detoured is the peers that it calls through a third site.
	Detoured disperse.Set

	// LacksKeys says that it or four peers hold an epoch that is wrapped to a key which it has lost (R52).
	LacksKeys bool
	// CannotFetch says that it lacks entries although their host has signed that they were saved, and that
	// repair has tried and failed. Unlike with Lost, enough peers may have them.
	CannotFetch bool
	// RefusesReads says that it cannot write its log, and so opens no key share (R13).
	RefusesReads bool
}

func (*Account) Kind() Kind { return KindAccount }

func (m *Account) Append(b []byte) []byte {
	b = codec.Uvarint(b, uint64(m.LevelAgo))
	b = codec.Bool(b, m.AwaitsFiles)
	b = codec.Uvarint(b, m.Lost)
	b = appendText(b, m.FirstLost)
	b = codec.Uvarint(b, m.ErasedOnHold)
	b = codec.Uvarint(b, uint64(m.UncheckedFor))
	b = codec.Uvarint(b, uint64(m.WroteAgo))
	b = appendText(b, m.WriteFault)
	b = codec.Uvarint(b, uint32(m.Detoured))
	// These are left out while they are false, so that servers and tools can be upgraded in either order.
	if m.LacksKeys || m.CannotFetch || m.RefusesReads {
		b = codec.Bool(codec.Bool(b, m.LacksKeys), m.CannotFetch)
	}
	if m.RefusesReads {
		b = codec.Bool(b, true)
	}
	return b
}

func (m *Account) Read(r *codec.Reader) {
	m.LevelAgo = time.Duration(r.Uvarint(uint64(Never)))
	m.AwaitsFiles = r.Bool()
	m.Lost = r.Uvarint(math.MaxUint64)
	m.FirstLost = readText(r)
	m.ErasedOnHold = r.Uvarint(math.MaxUint64)
	m.UncheckedFor = time.Duration(r.Uvarint(uint64(Never)))
	m.WroteAgo = time.Duration(r.Uvarint(uint64(Never)))
	m.WriteFault = readText(r)
	m.Detoured = disperse.Set(r.Uvarint(uint64(disperse.Everyone)))
	m.LacksKeys, m.CannotFetch, m.RefusesReads = false, false, false
	if r.Len() == 0 {
		return
	}
	m.LacksKeys = r.Bool()
	m.CannotFetch = r.Bool()
	isLastTrue := m.LacksKeys || m.CannotFetch
	if r.Len() > 0 {
		m.RefusesReads = r.Bool()
		isLastTrue = m.RefusesReads
	}
	if !isLastTrue {
		r.Fail()
	}
}
