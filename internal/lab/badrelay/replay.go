package badrelay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/relay/backlog"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A replayer replays false copies of one host's saved batches (R47). The relay starves three servers
// meanwhile, so they lack the true ones, and have nothing by which to refuse a false one but its proof.
type replayer struct {
	front *Front

	mu          sync.Mutex // the two ways of the host's connection share the rest
	random      *rand.Rand
	checkpoints [wire.HostSlots]*chain.Checkpoint
	unsaved     map[uint64]savedBatch // by the request's ID
}

type savedBatch struct {
	checkpoint *chain.Checkpoint
	batch      *chain.Batch
	vouchers   []quorum.Voucher // four true ones
}

// mostUnsaved bounds what is remembered of a host whose batches are never saved.
const mostUnsaved = 256

// noteRequest passes on what the host sends.
func (r *replayer) noteRequest(frame wire.Frame) []wire.Message {
	r.mu.Lock()
	defer r.mu.Unlock()
	var binding wire.RelayCheckpoint
	if frame.Kind == wire.KindRelayCheckpoint && frame.Decode(&binding) == nil {
		r.checkpoints[binding.Slot], _ = chain.ParseCheckpoint(binding.Checkpoint) // the real relay answers a bad one
	}
	m := offers.BatchIn(frame)
	if m != nil && r.checkpoints[m.Slot] != nil && len(r.unsaved) < mostUnsaved {
		r.unsaved[m.ID] = savedBatch{checkpoint: r.checkpoints[m.Slot], batch: batchOf(r.checkpoints[m.Slot], m)}
	}
	return []wire.Message{frame.Raw()}
}

// noteAnswer passes on what the real relay answers, and has a lie told about each batch that is saved.
func (r *replayer) noteAnswer(frame wire.Frame) []wire.Message {
	r.mu.Lock()
	defer r.mu.Unlock()
	var m wire.Saved
	if frame.Kind != wire.KindSaved || frame.Decode(&m) != nil || len(m.Receipts) < disperse.Needed {
		return []wire.Message{frame.Raw()}
	}
	saved, isBatch := r.unsaved[m.ID]
	delete(r.unsaved, m.ID)
	if !isBatch {
		return []wire.Message{frame.Raw()}
	}
	for i := range disperse.Needed {
		saved.vouchers = append(saved.vouchers, offers.VoucherOf(&m.Receipts[i]))
	}
	for server, portions := range r.front.falsePortions {
		if !r.front.starving.reaches(server) {
			select {
			case portions <- r.lieAbout(saved, server):
			default:
			}
		}
	}
	return []wire.Message{frame.Raw()}
}

// lieAbout returns a portion of which a server must store nothing.
func (r *replayer) lieAbout(saved savedBatch, server int) []byte {
	checkpoint, batch, vouchers := *saved.checkpoint, *saved.batch, saved.vouchers
	switch r.random.IntN(6) {
	case 0:
		batch.Codeword = disperse.Encode(make([]byte, batch.Size))
	case 1:
		batch.Signature[0]++
	case 2:
		server = (server + 1) % disperse.Servers
	case 3:
		checkpoint.Time++
	case 4:
		batch.Signature[0]++
		vouchers = r.byLiars(&batch, saved.vouchers)
	case 5:
		batch.Codeword = disperse.Encode(make([]byte, batch.Size))
		batch.Root = batch.Codeword.Root()
		batch.Fingerprint = batch.Sum()
		vouchers = r.byLiars(&batch, saved.vouchers)
	}
	return offers.Replay(server, &checkpoint, vouchers, &batch)
}

// byLiars returns the hostile servers' vouchers for a false batch, and fills them up to four.
func (r *replayer) byLiars(batch *chain.Batch, trueOnes []quorum.Voucher) (vouchers []quorum.Voucher) {
	config := &r.front.config
	name := batch.ReceiptHash(true)
	for liar := range config.Ring.Members().All() {
		if key, isStolen := config.Ring.Key(liar); isStolen && len(vouchers) < disperse.Liars {
			vouchers = append(vouchers, offers.Voucher(config.Cluster, liar, key, name))
		}
	}
	for len(vouchers) < disperse.Needed {
		unsigned := offers.Voucher(config.Cluster, r.random.IntN(disperse.Servers), config.Relay.Identity.Link(), name)
		vouchers = append(vouchers, oneOf(r.random, slices.Concat(vouchers, trueOnes, []quorum.Voucher{unsigned})...))
	}
	return vouchers
}

// replayLies offers a server the false portions, until ctx ends.
func (f *Front) replayLies(ctx context.Context, server int) {
	var conn *wire.Conn
	hangUp := func() {}
	defer func() { hangUp() }()
	for {
		var portion []byte
		select {
		case <-ctx.Done():
			return
		case portion = <-f.falsePortions[server]:
		}
		if conn == nil {
			conn, hangUp = f.callToReplay(ctx, server)
		}
		if conn == nil || !isTaken(conn, portion) {
			hangUp()
			conn = nil
			_ = sleep(ctx, 100*time.Millisecond) // the next turn sees it if ctx has ended
		}
	}
}

func isTaken(conn *wire.Conn, portion []byte) bool {
	_, err := backlog.Offer(conn, portion)
	return err == nil
}

// callToReplay returns no connection if the server cannot be reached.
func (f *Front) callToReplay(ctx context.Context, server int) (conn *wire.Conn, hangUp func()) {
	me := wire.AsReplay(f.config.Relay.Identity.Link())
	conn, _, err := wire.DialFrom(ctx, machine.OrReal(f.config.Relay.Machine), f.config.Cluster, server, me)
	if err != nil {
		return nil, func() {}
	}
	ctx, hangUp = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn, hangUp
}
