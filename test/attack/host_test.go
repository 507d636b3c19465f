package attack

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const perBatch = 5

// text is what an honest host writes at a position. All texts have one length.
func text(stream chain.Stream, seq uint64) string {
	return fmt.Sprintf("entry %04d of life %d of %-40s", seq, stream.Life, stream.Host)
}

// A host seals with the product's code and speaks its protocol, but leaves it
// to the test which server is offered what.
type host struct {
	*fixture.Host
	site *site
	to   disperse.Set // the servers that its batches reach
	says func(seq uint64) string
	// flipsMarks has it mark its checkpoints just when an emitter would not (R37).
	flipsMarks bool
	// givesUpAfter, if set, is how long it waits for answers. What is not agreed may get none.
	givesUpAfter time.Duration

	parts []*part // everything sealed, in order
	sent  int
	notes chain.Notes
}

// A part is a checkpoint, or a batch with its checkpoint.
type part struct {
	checkpoint *chain.Checkpoint
	batch      *chain.Batch
	tamper     func(server int, offer *wire.OfferedShare)

	receipts   []chain.Receipt
	acked      disperse.Set
	refusals   map[int]wire.Code
	lastReason string // of a refusal
}

func (p *part) hash() chain.Hash {
	if p.batch == nil {
		return p.checkpoint.Hash()
	}
	return p.batch.Fingerprint
}

// receiptHash returns what a server signs for.
func (p *part) receiptHash() chain.Hash {
	if p.batch == nil {
		return p.checkpoint.Hash()
	}
	return p.batch.ReceiptHash(p.checkpoint.Marked)
}

func (s *site) host(name string) *host { return s.life(unique(name), 1) }

func (s *site) life(name string, life uint32) *host {
	h := &host{Host: s.Enroll(name, life), site: s, to: everyone}
	h.says = func(seq uint64) string { return text(h.Stream(), seq) }
	return h
}

func (h *host) name() string    { return h.Enrollment.Host }
func (h *host) link() trust.Key { return h.Enrollment.Link }

func (h *host) begin() *part {
	h.Now += 1000
	isMarked := h.World.MarksEpochs() != h.flipsMarks
	h.parts = append(h.parts, &part{checkpoint: h.BeginWithMark(isMarked)})
	return h.parts[len(h.parts)-1]
}

// log seals n entries into the open batch.
func (h *host) log(n int) {
	for range n {
		h.Now += 1000
		h.Epoch.Sealer.Append(h.Now, []byte(h.says(h.Epoch.Sealer.NextSeq())))
	}
}

// batch seals n more entries and cuts the batch.
func (h *host) batch(n int, end chain.End) *part {
	h.log(n)
	b := h.Epoch.Signer.Sign(h.Epoch.Sealer.Cut(h.Now, h.notes, end))
	h.notes, h.Tip.Batch, h.Tip.NextSeq = chain.Notes{}, b.Fingerprint, b.NextSeq()
	h.Stopped = b.EndsRun()
	h.parts = append(h.parts, &part{checkpoint: h.Epoch.Checkpoint, batch: b})
	return h.parts[len(h.parts)-1]
}

// epoch saves a checkpoint and seals batches under it. The last ends as given,
// except that a stop is a batch of its own, as the emitter writes it.
func (h *host) epoch(t *testing.T, batches int, end chain.End) {
	t.Helper()
	h.begin()
	h.save(t)
	for i := 1; i <= batches; i++ {
		if i == batches && end == chain.Turn {
			h.batch(perBatch, end)
		} else {
			h.batch(perBatch, chain.More)
		}
	}
	if end == chain.Stop || end == chain.Turn && batches == 0 {
		h.batch(0, end)
	}
}

// usual writes the stream that most tests attack: entries 1-20, 21-40 and 41-60
// in three epochs of four batches each, and a clean stop.
func (h *host) usual(t *testing.T) *host {
	t.Helper()
	for _, end := range []chain.End{chain.Turn, chain.Turn, chain.Stop} {
		h.epoch(t, 4, end)
	}
	h.save(t)
	return h
}

// at returns the part at a position.
func (h *host) at(epoch, index uint32) *part {
	return h.parts[slices.IndexFunc(h.parts, func(p *part) bool {
		return p.checkpoint.Epoch == epoch && (p.batch == nil && index == 0 || p.batch != nil && p.batch.Index == index)
	})]
}

// save offers what is new, and insists on a receipt from every server reached.
func (h *host) save(t *testing.T) {
	t.Helper()
	for _, p := range h.offer(t) {
		if p.acked != h.to {
			t.Fatalf("%v: receipts from %010b, want %010b; refusals %v: %s", h.Stream(), p.acked, h.to, p.refusals, p.lastReason)
		}
		if p.batch == nil && p.acked.Len() >= disperse.Quorum {
			h.notes.Witnessed = append(h.notes.Witnessed, chain.Witnessed{Epoch: p.checkpoint.Epoch, Checkpoint: p.hash(), Receipts: p.receipts})
		}
	}
}

// leave is save for too few servers to sign (R41). Without agreement each of them must still store all that is new.
func (h *host) leave(t *testing.T) {
	t.Helper()
	for _, p := range h.offer(t) {
		if holders := h.site.holdersOf(t, h.to, p); holders != h.to {
			t.Fatalf("%v: stored on %010b, want %010b; refusals %v: %s", h.Stream(), holders, h.to, p.refusals, p.lastReason)
		}
	}
}

// offer offers what is new, and returns it once every server has answered.
func (h *host) offer(t *testing.T) []*part {
	t.Helper()
	parts := h.parts[h.sent:]
	h.sent = len(h.parts)
	var wg sync.WaitGroup
	var mu sync.Mutex
	for i := range h.to.All() {
		wg.Go(func() {
			if err := h.offerTo(t, i, parts, &mu); err != nil {
				t.Errorf("offering %v to server %d: %v", h.Stream(), i, err)
			}
		})
	}
	if wg.Wait(); t.Failed() {
		t.FailNow()
	}
	return parts
}

func (h *host) offerTo(t *testing.T, server int, parts []*part, mu *sync.Mutex) error {
	conn, _, err := wire.DialFrom(t.Context(), h.site.office, h.site.Cluster, server, wire.AsEmitter(h.Key, h.Enrollment))
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(cmp.Or(h.givesUpAfter, patience)))
	var offered []*part // by ID
	for i, p := range parts {
		if i == 0 || p.checkpoint != parts[i-1].checkpoint {
			own := p
			if p.batch != nil {
				own = &part{checkpoint: p.checkpoint}
			}
			err = conn.Queue(offers.Checkpoint(0, wire.Urgent, p.checkpoint))
			offered = append(offered, own)
		}
		if p.batch != nil && err == nil {
			var share wire.OfferedShare
			share.Set(p.batch, server)
			if p.tamper != nil {
				p.tamper(server, &share)
			}
			err = conn.Queue(offers.Share(0, wire.Urgent, &share))
			offered = append(offered, p)
		}
	}
	if err == nil {
		err = conn.Flush()
	}
	for waiting := len(offered); waiting > 0 && err == nil; {
		var f wire.Frame
		if f, err = conn.Receive(); err == nil {
			mu.Lock()
			var answered int
			answered, err = h.take(server, f, offered)
			waiting -= answered
			mu.Unlock()
		}
	}
	if h.givesUpAfter > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// take notes a server's answer, and returns how many offers it settles.
func (h *host) take(server int, f wire.Frame, offered []*part) (int, error) {
	if refusal := new(wire.Refusal); f.Kind == wire.KindRefusal {
		err := f.Decode(refusal)
		p := offered[refusal.ID]
		if p.refusals == nil {
			p.refusals = map[int]wire.Code{}
		}
		p.refusals[server] = refusal.Reason.Code
		p.lastReason = refusal.Reason.Text
		return 1, err
	}
	var ack wire.Ack
	if err := f.Decode(&ack); err != nil {
		return 0, err
	}
	var leaves []chain.Hash
	for _, id := range ack.IDs {
		leaves = append(leaves, offered[id].receiptHash())
	}
	tree, ok := merkle.Extend(int(ack.Commit.Size), int(ack.First), leaves, ack.Proof)
	if !ok || int(ack.Commit.Server) != server || !ack.Commit.Verify(h.site.Cluster, 1, tree.Root()) {
		return 0, fmt.Errorf("a bad receipt for offers %v", ack.IDs)
	}
	for i, id := range ack.IDs {
		p, leaf := offered[id], int(ack.First)+i
		p.acked = p.acked.With(server)
		p.receipts = append(p.receipts, chain.Receipt{Commit: ack.Commit, Leaf: uint32(leaf), Path: tree.AppendProof(nil, leaf, leaf+1)})
	}
	return len(ack.IDs), nil
}

// lastReceipts returns the file that the emitter would leave.
func (h *host) lastReceipts() []byte {
	p := h.parts[h.sent-1]
	last := chain.LastSaved{Checkpoint: p.checkpoint, Header: p.batch.SignedHeader, Receipts: p.receipts}
	return last.PEM()
}

// shareFor returns a server's share of p, in a form that a story may change.
func (p *part) shareFor(e *hostile.Epoch) chain.Share {
	s := fixture.ShareOf(p.batch, e.Server)
	s.Data = slices.Clone(s.Data)
	return s
}
