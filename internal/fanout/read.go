package fanout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// answers is the memory into which one connection's frames are decoded.
type answers struct {
	ack       wire.Ack
	parcelAck wire.ParcelAck
	numbers   []uint64 // that the parcelAck answers
	kept      wire.Kept
	refusal   wire.Refusal
}

// readAnswers turns the server's frames into events, until the connection ends.
//
// A server that causes work in vain is made to wait on this goroutine (R26). That holds
// up nothing but its own next frame.
func (s *socket) readAnswers(ctx context.Context) error {
	var decoded answers
	for {
		frame, err := s.conn.Receive()
		if err == nil {
			err = s.takeFrame(ctx, frame, &decoded)
		}
		if errors.Is(err, codec.ErrMalformed) {
			return fmt.Errorf("%w: %w", errProtocol, err)
		}
		if err != nil {
			return err
		}
	}
}

func (s *socket) takeFrame(ctx context.Context, frame wire.Frame, decoded *answers) error {
	switch frame.Kind {
	case wire.KindAck:
		return s.takeAck(ctx, frame, &decoded.ack)
	case wire.KindParcelAck:
		return s.takeParcelAck(ctx, frame, decoded)
	case wire.KindKept:
		return s.takeKept(frame, &decoded.kept)
	case wire.KindHeld:
		return s.takeHeld(frame)
	case wire.KindRefusal:
		return s.takeRefusal(frame, &decoded.refusal)
	case wire.KindClusterFile:
		s.fanout.do(func(d *dispatcher) { d.heard(s.server) })
		return s.takeClusterFile(ctx, frame.Body)
	}
	return s.takeEcho(frame)
}

func (s *socket) takeAck(ctx context.Context, frame wire.Frame, ack *wire.Ack) error {
	err := frame.Decode(ack)
	if err != nil {
		return err
	}
	signed := quorum.SignedCommit{Commit: ack.Commit, First: int(ack.First), Proof: ack.Proof}
	return s.takeReceipts(ctx, frame, ack.IDs, func(cluster *trust.Cluster, hashes []chain.Hash) (*quorum.Checked, bool) {
		return quorum.Check(cluster, s.server, signed, slices.Clone(hashes))
	})
}

func (s *socket) takeParcelAck(ctx context.Context, frame wire.Frame, decoded *answers) error {
	if !s.fanout.config.Packs {
		return fmt.Errorf("%w: it signs for a parcel, and was sent none", errProtocol)
	}
	ack := &decoded.parcelAck
	err := frame.Decode(ack)
	if err != nil {
		return err
	}
	decoded.numbers = ack.AppendIDs(decoded.numbers[:0])
	return s.takeReceipts(ctx, frame, decoded.numbers, func(cluster *trust.Cluster, hashes []chain.Hash) (*quorum.Checked, bool) {
		return ack.Check(cluster, s.server, hashes)
	})
}

// takeReceipts checks that this connection's own server has signed for the very hashes that
// were offered, and has the receipts counted (R11). A relay checks too, although its hosts
// will: a liar's junk would otherwise take one of the seven places.
func (s *socket) takeReceipts(ctx context.Context, frame wire.Frame, numbers []uint64, verify func(*trust.Cluster, []chain.Hash) (*quorum.Checked, bool)) error {
	f := s.fanout
	var wanted check
	var err error
	f.do(func(d *dispatcher) { wanted, err = d.acknowledged(s.server, numbers) })
	if err != nil || wanted.hashes == nil {
		return err
	}

	checked, ok := verify(f.config.Carrier.Known().Own, wanted.hashes)
	if !ok {
		return fmt.Errorf("%w: its receipt does not verify", errProtocol)
	}
	if f.config.OnChecked != nil && !checked.Receipt(0).IsWeak() {
		f.config.OnChecked(s.server, frame.Body, wanted.hashes)
	}
	f.do(func(d *dispatcher) { d.receiptsChecked(s.server, checked, time.Now()) })
	if wanted.isUnpaid {
		s.unpaidChecks.Wait(ctx) // it fails only once the connection has ended
	}
	return nil
}

func (s *socket) takeKept(frame wire.Frame, kept *wire.Kept) error {
	err := frame.Decode(kept)
	if err != nil {
		return err
	}
	s.fanout.do(func(d *dispatcher) { err = d.kept(s.server, kept.IDs) })
	return err
}

func (s *socket) takeHeld(frame wire.Frame) error {
	var held wire.Held
	err := frame.Decode(&held)
	if err != nil {
		return err
	}
	s.fanout.do(func(d *dispatcher) { err = d.held(s.server, held.ID, held.Word) })
	return err
}

// takeEcho is also given frames of any other kind. Decoding them gives the error.
func (s *socket) takeEcho(frame wire.Frame) error {
	err := frame.Decode(&wire.Ping{})
	if err != nil {
		return err
	}
	s.fanout.do(func(d *dispatcher) { err = d.echoed(s.server, time.Now()) })
	return err
}

// takeRefusal has the Owner look at a refusal before it is counted. So the Owner has seen
// the cut or the rival by the time that it hears that the offer has failed.
func (s *socket) takeRefusal(frame wire.Frame, refusal *wire.Refusal) error {
	err := frame.Decode(refusal)
	if err != nil {
		return err
	}
	number := refusal.ID
	code := refusal.Reason.Code
	var owner Owner
	s.fanout.do(func(d *dispatcher) { owner, refusal.ID = d.whomToTell(s.server, number, code) })
	if owner != nil {
		owner.Refused(s.server, refusal)
	}
	s.fanout.do(func(d *dispatcher) { err = d.refused(s.server, number, code, time.Now()) })
	return err
}

// takeClusterFile takes a cluster file from a server. An honest server shows each version
// once, and others may well have shown it first. One that shows more files than there
// have been new versions waits for each.
func (s *socket) takeClusterFile(ctx context.Context, file []byte) error {
	carrier := s.fanout.config.Carrier
	shown, err := carrier.Known().Parse(file)
	if err == nil {
		carrier.Adopt(shown)
	} else if !errors.Is(err, trust.ErrNotNewer) {
		return fmt.Errorf("%w: it shows a cluster file that the authority has not signed", errProtocol)
	}
	current := carrier.Known().Own
	s.conn.Limit = max(s.conn.Limit, UsualFrame(current))
	s.filesShown++
	newVersions := current.Version - s.dialled.Version
	if s.filesShown > newVersions+1 { // the one in the Welcome may come again
		sleep(ctx, staleFileRest)
	}
	return nil
}
