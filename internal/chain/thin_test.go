package chain_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
)

// A variant is one way to store a run.
type variant struct {
	name    string
	thin    bool
	keep    chain.Thinning
	checked bool // the run stays whole unless its last signature is good
}

var variants = []variant{
	{"today", false, 0, false},
	{"nothing", true, chain.KeepNothing, false},
	{"nothing, checked", true, chain.KeepNothing, true},
	{"piece", true, chain.KeepPiece, false},
	{"piece, checked", true, chain.KeepPiece, true},
}

// A stretch is one closed epoch.
type stretch struct {
	checkpoint *chain.Checkpoint
	hash       chain.Hash
	batches    []*chain.Batch
	tickets    [disperse.Servers]chain.TicketKey
}

func newStretch(n int) *stretch {
	h := fixture.New().Enroll("web-1", 1)
	s := &stretch{checkpoint: h.Begin(), hash: h.Tip.Checkpoint, tickets: h.Epoch.Signer.Tickets}
	entry := make([]byte, 300)
	for range n - 1 {
		s.batches = append(s.batches, h.Batch(chain.More, entry, entry, entry, entry, entry))
	}
	s.batches = append(s.batches, h.Batch(chain.Turn))
	return s
}

func (s *stretch) sharesOf(server int) (shares []chain.Share) {
	for _, b := range s.batches {
		shares = append(shares, fixture.ShareOf(b, server))
	}
	return shares
}

// store returns what a server reads back.
func (v variant) store(t testing.TB, s *stretch, server int) (shares []chain.Share) {
	var err error
	if held := s.sharesOf(server); v.thin && (!v.checked || chain.MayThin(held, s.checkpoint, s.hash)) {
		shares, err = chain.ParseThinRun(nil, chain.AppendThinRun(nil, held, v.keep, server), v.keep)
	} else {
		shares, err = chain.ParseRun(nil, chain.AppendRun(nil, held))
	}
	if err != nil || len(shares) != len(s.batches) {
		t.Fatal(len(shares), err)
	}
	for i, b := range s.batches {
		if shares[i].Fingerprint != b.Fingerprint || !slices.Equal(shares[i].Data, b.Codeword.Share(server)) {
			t.Fatalf("share %d came back changed", i)
		}
	}
	return shares
}

// signed reports whether any holder's signature on batch i is good, or any four's pieces of it.
func (s *stretch) signed(held map[int][]chain.Share, i int) bool {
	var pieces [disperse.Servers][]byte
	var holders disperse.Set
	for server, shares := range held {
		if shares[i].SignedUnder(s.checkpoint, s.hash) {
			return true
		}
		pieces[server], holders = shares[i].Signature[:chain.KeepPiece], holders.With(server)
	}
	for four := range holders.Fours(0) {
		header := s.batches[i].SignedHeader
		header.Signature, _ = chain.JoinPieces(&pieces, four)
		if header.SignedUnder(s.checkpoint, s.hash) {
			return true
		}
	}
	return false
}

// proven walks back over the first n headers, and counts those that a signature vouches for.
func (s *stretch) proven(held map[int][]chain.Share, n int) int {
	for n > 0 && !s.signed(held, n-1) {
		n--
	}
	return n
}

func TestWhatThinRunsStillProve(t *testing.T) {
	const n = 10
	one, four := []int{7}, []int{1, 5, 7, 9}
	for _, c := range []struct {
		name    string
		holders []int
		thief   bool // the last header has a good ticket and a bad signature
		shown   int  // headers that reach the judge
		want    [5]int
	}{
		{"R18: one honest holder", one, false, n, [5]int{10, 10, 10, 10, 10}},
		{"R18: one honest holder, bad last header", one, true, n, [5]int{9, 0, 9, 0, 9}},
		{"P4: four honest holders, bad last header", four, true, n, [5]int{9, 0, 9, 9, 9}},
		{"R19: four holders, no later header", four, false, 5, [5]int{5, 0, 0, 5, 5}},
		{"R19: one holder, no later header", one, false, 5, [5]int{5, 0, 0, 0, 0}},
	} {
		s := newStretch(n)
		if last := s.batches[n-1]; c.thief {
			rand.Read(last.Signature[:])
			if !last.HasTicket(&s.tickets[7], last.Ticket(&s.tickets[7])) || last.SignedUnder(s.checkpoint, s.hash) {
				t.Fatal("the thief's header should pass a server and fail a judge")
			}
		}
		for i, v := range variants {
			held := map[int][]chain.Share{}
			for _, server := range c.holders {
				held[server] = v.store(t, s, server)
			}
			if got := s.proven(held, c.shown); got != c.want[i] {
				t.Errorf("%s, %s: %d headers are proven, want %d", c.name, v.name, got, c.want[i])
			}
		}
	}
}

// BenchmarkThinRun takes the 600 batches of an ordinary host's minute.
func BenchmarkThinRun(b *testing.B) {
	s := newStretch(600)
	shares := s.sharesOf(7)
	run, parsed := chain.AppendRun(nil, shares), make([]chain.Share, 0, len(shares))
	loop(b, "write today", func() { run = chain.AppendRun(run[:0], shares) })
	loop(b, "read today", func() { chain.ParseRun(parsed, run) })
	for _, v := range []variant{variants[1], variants[3]} {
		thin := chain.AppendThinRun(nil, shares, v.keep, 7)
		loop(b, "write "+v.name, func() { thin = chain.AppendThinRun(thin[:0], shares, v.keep, 7) })
		loop(b, "read "+v.name, func() { chain.ParseThinRun(parsed, thin, v.keep) })
	}
	loop(b, "check the last", func() { chain.MayThin(shares, s.checkpoint, s.hash) })

	var pieces [disperse.Servers][]byte
	var holders disperse.Set
	for server := 3; server < disperse.Servers; server++ {
		pieces[server], holders = variants[3].store(b, s, server)[0].Signature[:chain.KeepPiece], holders.With(server)
	}
	join := func() {
		for four := range holders.Fours(0) {
			header := s.batches[0].SignedHeader
			if header.Signature, _ = chain.JoinPieces(&pieces, four); header.SignedUnder(s.checkpoint, s.hash) {
				return
			}
		}
		b.Fatal("no four pieces gave the signature")
	}
	loop(b, "join and check one", join)
	for _, liar := range []int{3, 4, 5} {
		rand.Read(pieces[liar])
	}
	loop(b, "join and check one, three liars", join)
}
