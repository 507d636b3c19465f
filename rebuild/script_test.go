package rebuild

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// A script is what a host has sealed, and what servers are going to show of it.
// Running one takes the real prover, fold and evidence, and no network.
type script struct {
	*fixture.Host
	key   ed25519.PrivateKey
	grant *trust.Grant

	beforeGrant int // servers withhold the key shares of so many epochs

	epochs []*epoch
	obeyed [disperse.Servers]uint32 // the version of the cluster file that each server's receipts name
	says   string                   // what its entries start with

	signedEnds      []*proof.SignedEpoch   // for runLives
	testifies       func(*chain.Statement) // likewise: it changes each before it is signed
	predatesAbsence bool                   // likewise

	predatesUngranted bool // its evidence is that of a release which awaited a life from before the grant

	trustsReceipts bool // the investigator vouches for the receipts file

	hidden map[chain.Position]bool
	silent disperse.Set
	behind disperse.Set // they answer, and are catching up
	later  time.Duration
	// horizon is the last position that the statements name. If it is zero, that is the end of the last epoch.
	horizon chain.Position
	// savedBefore, if it is not zero, says that each epoch was read again when so much was known to be saved.
	savedBefore chain.Position
	// stale servers name oldFile in their statements, and not the script's cluster file.
	stale   disperse.Set
	oldFile trust.Digest
	quick   bool // no evidence, for tests of thousands of cases

	cut           *trust.Cut
	cutShownBy    disperse.Set // in their statements
	cutComesAfter uint32       // the epoch after which an answer shows it, if any

	cutIsLoweredTo uint32 // the epoch before which it comes as a lowered cut, if any
}

type epoch struct {
	checkpoint *chain.Checkpoint
	raw        []byte
	keyShares  [disperse.Servers]disperse.Secret
	batches    []*chain.Batch
	lacking    disperse.Set // servers that do not hold it
	seenAfter  int64        // how long after its claimed times the servers got it
	rotten     bool         // no share of its batches is right
}

func newScript(w *fixture.World, name string) *script {
	s := &script{Host: w.Enroll(name, 1), says: "entry"}
	s.key, s.grant = w.Investigator("*")
	return s
}

// begin opens an epoch a second later.
func (s *script) begin() *script {
	s.Now += 1e6
	e := &epoch{checkpoint: s.Begin()}
	e.raw = e.checkpoint.Append(nil)
	for i := range e.keyShares {
		e.keyShares[i], _, _ = e.checkpoint.Unwrap(i, s.World.Servers[i].Keys[0].Unwrap)
	}
	s.epochs = append(s.epochs, e)
	return s
}

func (s *script) batch(entries int, end chain.End, notes ...chain.Notes) *script {
	for range entries {
		s.Now += 1000
		s.Epoch.Sealer.Append(s.Now, fmt.Appendf(nil, "%s %d", s.says, s.Epoch.Sealer.NextSeq()))
	}
	b, e := s.Epoch.Signer.Sign(s.Epoch.Sealer.Cut(s.Now, append(notes, chain.Notes{})[0], end)), s.epochs[len(s.epochs)-1]
	s.Tip.Batch, s.Tip.NextSeq, e.batches = b.Fingerprint, b.NextSeq(), append(e.batches, b)
	s.Stopped = b.EndsRun()
	return s
}

// epoch seals two batches of three entries.
func (s *script) epoch(end chain.End) *script { return s.begin().batch(3, chain.More).batch(3, end) }

// dated is epoch, with the receipts that an emitter with a right clock would seal.
func (s *script) dated(end chain.End) *script { return s.datedBy(0, end) }

// datedBy is dated, with servers that see the checkpoint some time after it claims to be sealed.
func (s *script) datedBy(after time.Duration, end chain.End) *script {
	s.begin()
	s.epochs[len(s.epochs)-1].seenAfter = after.Microseconds()
	receipts := s.witnessed(s.epochs[len(s.epochs)-1], s.Now+after.Microseconds())
	return s.batch(3, chain.More, receipts).batch(3, end)
}

// thief copies the host between two batches. What both write is shown.
func (s *script) thief() *script {
	t, host, open := *s, *s.Host, *s.Epoch
	host.Tree, _ = seal.ParseTree(s.Tree.Append(nil))
	open.Signer.Key = slices.Clone(open.Signer.Key)
	last := *s.epochs[len(s.epochs)-1]
	last.batches = nil
	host.Epoch, t.Host, t.says, t.epochs = &open, &host, "thief", []*epoch{&last}
	return &t
}

func (s *script) with(t *script) *script {
	both := *s
	both.epochs = slices.Concat(s.epochs, t.epochs)
	return &both
}

func (s *script) without(positions ...chain.Position) *script {
	t := *s
	t.hidden = map[chain.Position]bool{}
	for _, p := range positions {
		t.hidden[p] = true
	}
	return &t
}

// trusting returns the script for an investigator who vouches for the receipts file.
func (s *script) trusting() *script {
	t := *s
	t.trustsReceipts = true
	return &t
}

func (s *script) trustingOrNot() []*script { return []*script{s.trusting(), s} }

func at(epoch, index uint32) chain.Position { return chain.Position{Epoch: epoch, Index: index} }

// receipts has seven servers sign for a hash.
func (s *script) receipts(hash chain.Hash, when int64) (receipts []chain.Receipt) {
	for server := range disperse.Quorum {
		r := chain.Receipt{Commit: chain.Commit{Server: uint8(server), Time: when, ClusterVersion: s.obeyed[server], Size: 1}}
		r.Sign(s.World.Cluster.ID(), merkle.Build([]chain.Hash{hash}).Root(), s.World.Servers[server].Link())
		receipts = append(receipts, r)
	}
	return receipts
}

func (s *script) witnessed(e *epoch, when int64) chain.Notes {
	hash := e.checkpoint.Hash()
	return chain.Notes{Witnessed: []chain.Witnessed{{Epoch: e.checkpoint.Epoch, Checkpoint: hash, Receipts: s.receipts(hash, when)}}}
}

func (s *script) lastSaved() []*chain.LastSaved {
	e := s.epochs[len(s.epochs)-1]
	b := e.batches[len(e.batches)-1]
	return []*chain.LastSaved{{Checkpoint: e.checkpoint, Header: b.SignedHeader, Receipts: s.receipts(b.ReceiptHash(e.checkpoint.Marked), s.Now)}}
}

func (s *script) signedEpochs() (signedEpochs []*proof.SignedEpoch) {
	prover := &proof.Prover{Cluster: s.World.Cluster, Stream: s.Stream(), Known: s.epochs[0].checkpoint, KeepCiphertext: true}
	up := disperse.Everyone &^ s.silent
	cases := map[uint32]*proof.Assembly{}
	for _, e := range s.epochs {
		n := e.checkpoint.Epoch
		if cases[n] == nil {
			cases[n] = prover.NewAssembly(n)
		}
		for server := range (up &^ e.lacking).All() {
			keyShare := &e.keyShares[server]
			if int(n) <= s.beforeGrant {
				keyShare = nil
				cases[n].AddOutsideGrant(server)
			}
			if !s.hidden[at(n, 0)] {
				cases[n].AddCheckpoint(server, e.raw, keyShare)
			}
			for _, b := range e.batches {
				if !s.hidden[at(n, b.Index)] && !s.hidden[at(n, 0)] {
					share := fixture.ShareOf(b, server)
					if e.rotten {
						share.Data = bytes.Repeat([]byte{byte(server)}, len(share.Data))
					}
					cases[n].AddRun(server, chain.AppendRun(nil, []chain.Share{share}))
				}
			}
		}
	}
	for _, c := range cases {
		c.Try(0, true)
		if d := c.Close(&proof.Answers{Fetched: up, Usable: up, Ready: up &^ s.behind, LastIndex: chain.MaxEpochBatches}); len(d.Branches) > 0 {
			signedEpochs = append(signedEpochs, d)
		}
	}
	slices.SortFunc(signedEpochs, func(a, b *proof.SignedEpoch) int { return int(a.Epoch) - int(b.Epoch) })
	for i := 1; i < len(signedEpochs); i++ {
		signedEpochs[i-1].Borrow(signedEpochs[i])
	}
	return signedEpochs
}

// An outcome is all that a rebuild gave.
type outcome struct {
	*Report
	valid, apart []Entry
	reasons      []string // for those that are apart
	evidence     bytes.Buffer
}

func (o *outcome) each(e Entry) error {
	e.Data = slices.Clone(e.Data)
	o.valid = append(o.valid, e)
	return nil
}

func (o *outcome) setApart(e Entry, why string) {
	e.Data = slices.Clone(e.Data)
	o.apart = append(o.apart, e)
	o.reasons = append(o.reasons, why)
}

// fold folds the given signedEpochs, under statements that name head as the last epoch.
func (s *script) fold(t testing.TB, w chain.Window, receipts []*chain.LastSaved, head uint32, signedEpochs []*proof.SignedEpoch) *outcome {
	t.Helper()
	o := new(outcome)
	r := &run{req: Request{Evidence: &o.evidence, Apart: o.setApart}, each: o.each, key: s.key,
		params: verdict.Parameters{Grant: s.grant, Now: s.Now + s.later.Microseconds(), LastSaved: receipts, TrustsReceipts: s.trustsReceipts}}
	question, up := chain.Question{Host: s.Enrollment.Host, Window: w}, disperse.Everyone&^s.silent
	if s.quick {
		r.req.Evidence = nil
	}
	check(t, r.Begin(s.World.Cluster, question))
	horizon := cmp.Or(s.horizon, at(head, chain.MaxEpochBatches))
	held := chain.Life{Life: 1, Epochs: chain.Only(horizon.Epoch), LastIndex: horizon.Index}
	for server := range up.All() {
		statement := &chain.Statement{Question: question, Server: uint8(server), State: chain.Ready, Lives: []chain.Life{held}}
		statement.ClusterDigest = s.World.Cluster.Digest()
		if s.stale.Has(server) {
			statement.ClusterDigest = s.oldFile
		}
		if s.cutShownBy.Has(server) {
			statement.Lives[0].Cut = s.cut
		}
		statement.Sign(s.World.Cluster.ID(), s.World.Servers[server].Link())
		check(t, r.Statement(statement))
	}
	for _, d := range signedEpochs {
		d.SavedBefore = s.savedBefore
		if d.Epoch == s.cutIsLoweredTo {
			check(t, r.SealedHold(s.quietHold()))
			check(t, r.LoweredCut(s.cut))
		}
		check(t, r.SignedEpoch(d))
		if d.Epoch == s.cutComesAfter {
			check(t, r.Cut(s.cut))
		}
	}
	check(t, r.Blank(&proof.Blank{Life: 1, Turnout: quorum.Turnout{Heard: up.Len(), Ready: up.Len()}}))
	var err error
	o.Report, err = r.finish(up.Len())
	check(t, err)
	return o
}

// run folds all that is shown, and checks that the evidence says the same.
func (s *script) run(t testing.TB, w chain.Window, receipts []*chain.LastSaved) *outcome {
	t.Helper()
	signedEpochs := s.signedEpochs()
	o := s.fold(t, w, receipts, lastEpochOf(signedEpochs), signedEpochs)
	o.sameOffline(t, s.World.Cluster)
	return o
}

func lastEpochOf(signedEpochs []*proof.SignedEpoch) uint32 {
	if len(signedEpochs) == 0 {
		return 0
	}
	return signedEpochs[len(signedEpochs)-1].Epoch
}

func (o *outcome) sameOffline(t testing.TB, cluster *trust.Cluster) {
	t.Helper()
	again := new(outcome)
	report, err := verify(t.Context(), cluster, bytes.NewReader(o.evidence.Bytes()), again.each, again.setApart)
	check(t, err)
	report.Offline, report.Caveats = false, o.Caveats
	if !reflect.DeepEqual(report, o.Report) || !reflect.DeepEqual(again.valid, o.valid) || !reflect.DeepEqual(again.apart, o.apart) {
		t.Fatalf("offline: %+v\nonline:  %+v", report, o.Report)
	}
}

func ranges(entries []Entry) string {
	var parts []string
	for i := 0; i < len(entries); {
		j := i
		for j+1 < len(entries) && entries[j+1].Seq == entries[j].Seq+1 {
			j++
		}
		parts, i = append(parts, fmt.Sprintf(" %d-%d", entries[i].Seq, entries[j].Seq)), j+1
	}
	return strings.Join(parts, "")
}

func (o *outcome) String() string {
	text := fmt.Sprintf("%s; valid%s", o.Verdict, ranges(o.valid))
	for _, f := range o.Findings {
		text += strings.TrimSuffix(fmt.Sprintf("; %s %d-%d;", f.Kind, f.First, f.Last), ";")
		if f.Last == 0 {
			text = strings.TrimSuffix(text, "-0")
		}
	}
	if len(o.apart) > 0 {
		text += fmt.Sprintf("; %d apart", len(o.apart))
	}
	return text
}

func (o *outcome) is(t testing.TB, want string) *outcome {
	t.Helper()
	if got := o.String(); got != want {
		t.Errorf("\ngot  %s\nwant %s", got, want)
	}
	for _, e := range o.valid {
		if !bytes.HasPrefix(e.Data, fmt.Appendf(nil, "entry %d", e.Seq)) {
			t.Errorf("entry %d is valid as %.40q", e.Seq, e.Data)
		}
	}
	return o
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func numbers(from, to uint64) chain.Window {
	w := chain.Whole
	w.From, w.To = from, to
	return w
}

func times(since, until int64) chain.Window {
	w := chain.Whole
	w.Since, w.Until = since, until
	return w
}

// isBrokenBefore picks the open end for a break that only the host's clock puts before a window.
func isBrokenBefore(f Finding) bool {
	return f.Kind == OpenEnd && strings.HasPrefix(f.Detail, "the chain is not proven before this number")
}
