package wire_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// samples returns one of every message, with every field set.
func samples() []wire.Message {
	h := fixture.New().Enroll("web-1", 1)
	c := h.Begin()
	b := h.Batch(chain.Turn, []byte("entry"))
	checkpoint, stream, some := c.Append(nil), h.Stream(), chain.Range{First: 2, Last: 9}
	path, shares := b.Codeword.AppendPath(nil, 3), encodeShares(0, 3, b)
	bare := b.SignedHeader
	bare.Checkpoint, bare.Root, bare.Fingerprint = chain.Hash{}, chain.Hash{}, chain.Hash{} // not sent
	commit := chain.Commit{Server: 9, Time: 5, ClusterVersion: 2, Size: 8, Load: 200, Keys: trust.Digest{3}}
	word := chain.Word{Server: 9, Time: 5, Kind: chain.WordOverAllowance, Checkpoint: c.Hash(), Indexes: []chain.Range{chain.Only(0), some}}
	rival, question := wire.Rival{Checkpoint: checkpoint, Header: &b.SignedHeader}, chain.Question{Nonce: [32]byte{1}, Host: "web-1", Window: chain.Whole}
	cut := h.CutAt(c)
	date, proposal := time.Unix(1790000000, 0).UTC(), expiry.Proposal{Stream: stream, Epoch: 7, PassesOver: true}
	consent := expiry.Consent{Proposal: proposal, Enrollment: trust.Digest{1}, Checkpoint: c.Hash(), FirstSeq: 9}
	return []wire.Message{
		&wire.AskReach{Date: date}, &wire.Reach{Reach: expiry.Reach{Stream: stream, Unbroken: 2, Stop: expiry.AtMissing, PassingOver: 7, IsWhole: true}},
		&wire.Allow{BytesPerSecond: 5, For: time.Second}, &wire.Allowed{SentAt: time.Hour},
		&wire.Portion{Bytes: 5}, &wire.Pull{Bytes: 5}, &wire.Pulled{Piece: shares}, &wire.Stored{IsAll: true},
		&wire.Replayed{Count: 2, Vouchers: []quorum.Voucher{{Commit: commit, Leaves: []quorum.VouchedLeaf{{Leaf: 2, Name: 1}, {Leaf: 7}}, Proof: path}}, Shares: shares},
		&wire.AskTerm{}, &wire.Term{Term: [16]byte{4}},
		&wire.AskOpenVotes{}, &wire.OpenVotes{Votes: []agree.Vote{agree.ForCheckpoint(c)}},
		&wire.AskHoldings{Votes: []agree.Vote{agree.ForBatch(stream, 1, &b.SignedHeader)}}, &wire.Holdings{Holdings: []agree.Holding{agree.Lacks, agree.HasRecord}},
		&wire.AskAccount{TryDisk: true},
		&wire.Account{LevelAgo: wire.Never, AwaitsFiles: true, Lost: 2, FirstLost: "web-1/1:5-9", UncheckedFor: 3, WroteAgo: 4, WriteFault: "it hangs", Detoured: 7},
		&wire.Account{LacksKeys: true},
		&wire.Account{CannotFetch: true},
		&wire.Account{RefusesReads: true},
		&wire.AskAbout{}, &wire.About{SteadyTime: 5, Release: "v1.2.3"},
		&wire.AskWait{}, &wire.Wait{Wait: expiry.Wait{Cuts: trust.Digest{1}}}, &wire.Clearance{Clearance: expiry.Clearance{SealedHolds: [][16]byte{{1}}}},
		&wire.AskSealedHolds{Unless: trust.Digest{1}}, &wire.SealedHold{SealedHold: expiry.SealedHold{Revised: date, IsReleased: true}},
		&wire.SealedHold{SealedHold: expiry.SealedHold{Revised: date, Terms: []byte{1}, CutsUpTo: date, Purges: []trust.Digest{{2}}, Spared: []trust.ShortDigest{{3}}}},
		&wire.AskStops{Unless: trust.Digest{1}}, &wire.AskStops{Host: "web-1"},
		&wire.AskToken{}, &wire.Token{Token: expiry.Token{3}},
		&wire.AskConsent{Date: date, Moment: expiry.Moment{9: {3}}, Proposals: []expiry.Proposal{proposal}},
		&wire.Consent{Answer: expiry.Answer{Server: 9, Date: date, ClusterFile: trust.Digest{2}, Moment: expiry.MomentID{4}, Consents: []expiry.Consent{consent}}},
		&wire.Cut{Cut: *cut}, &wire.Cuts{Cuts: []trust.Cut{*cut, *cut}}, &wire.AskCuts{Unless: trust.Digest{1}},
		&wire.Refusal{ID: 8, Reason: wire.Error{Code: wire.CodeExpired}, Rival: rival, Cut: cut},
		&wire.Hello{Role: wire.RoleInvestigator, Cluster: h.World.Cluster.ID(), File: h.World.Cluster.Digest(), Credential: []byte("grant")},
		&wire.Welcome{State: chain.Ready, Version: 2, Cluster: []byte("{}")},
		&wire.Error{Code: wire.CodeLater, Text: "later"}, &wire.Done{}, &wire.ClusterFile{File: []byte("{}")}, &wire.Ping{},
		&wire.OfferCheckpoint{Slot: 300, Priority: wire.Urgent, Checkpoint: checkpoint},
		&wire.OfferCheckpoint{Renewal: &trust.Enrollment{Host: "web-1", Life: 2}, Checkpoint: checkpoint},
		&wire.OfferShares{Priority: wire.Backfill, Shares: shares},
		&wire.AskHeld{Slot: wire.MaxSlots - 1, Nonce: chain.WordNonce{1}}, &wire.Held{ID: 300, Word: word},
		&wire.RelayCheckpoint{ID: 300, Slot: 7, Priority: wire.Urgent, Checkpoint: checkpoint},
		&wire.RelayBatch{ID: 301, Slot: 7, Priority: wire.Urgent, Header: bare, Tickets: b.Tickets, Ciphertext: b.Codeword.Ciphertext()},
		&wire.RelayAskHeld{ID: 302, Slot: 7, Servers: disperse.Everyone, Nonce: chain.WordNonce{2}},
		&wire.Resend{ID: 303, Slot: 7, Server: 3, Shares: shares},
		&wire.Saved{ID: 301, Receipts: []chain.Receipt{{Commit: commit, Leaf: 2, Path: path}}},
		&wire.RelayRefusal{Server: 9, Refusal: wire.Refusal{ID: 301, Reason: wire.Error{Code: wire.CodeOverAllowance}, Rival: rival, Word: &word}},
		&wire.Failed{ID: 301, Text: "given up"}, &wire.RelayHeld{ID: 302, Words: []chain.Word{word, word}},
		&wire.Hedge{LongestQueue: 20e6, Batch: wire.RelayBatch{ID: 304, Header: bare, Ciphertext: b.Codeword.Ciphertext()}}, &wire.Declined{ID: 304, Queue: 300e6},
		&wire.Resent{ID: 303, TookAll: true}, &wire.Leave{}, &wire.Returned{Server: 9},
		&wire.Ack{Commit: commit, First: 2, IDs: []uint64{7, 1<<64 - 1, 3}, Proof: path},
		&wire.Parcel{SentAt: 9, Column: parcel.Column{Size: 1, Carried: 1}, Shares: shares},
		&wire.Parcel{Column: parcel.Column{Size: 5, Carried: 0b100, Cover: path[:3]}, Urgent: 0b100, Shares: shares},
		&wire.ParcelAck{Commit: commit, First: 2, Parts: []wire.SignedPart{{ID: 300, Items: parcel.First(64)}, {ID: 7, Items: 0b101}}, Proof: path},
		&wire.Kept{IDs: []uint64{4, 5}},
		&wire.Refusal{ID: 9, Reason: wire.Error{Code: wire.CodeRival, Text: "taken"}, Rival: rival},
		&wire.AskStatus{}, &wire.Status{State: chain.CatchingUp, ClusterVersion: 1, Time: 2, BehindEntries: 3, TimeToGo: 4, Unrepaired: 5, Unsettled: 8, IsOnProbation: true, ComparedAgo: 12, Unheard: 513, UnverifiedBytes: 10, HostsHeldBack: 11, DiskFree: 6, DiskTotal: 7, DiskFull: true, ClusterDigest: [32]byte{9}},
		&wire.AskStatement{Question: question},
		&wire.Statement{Statement: chain.Statement{Question: question, Server: 1, Time: 2, Lives: []chain.Life{{Life: 1, Cut: cut, Epochs: some, LastIndex: 200, Start: 3, Touched: []chain.Range{some}}}}},
		&wire.AskOutlines{Stream: stream, Epochs: some}, &wire.AskHeads{}, &wire.AskStretches{},
		&wire.AskUsage{}, &wire.Usage{Stream: stream, Bytes: 1},
		&wire.AskBegun{Lives: []trust.LifeName{{Host: "web"}}}, &wire.Begun{Lives: []wire.Beginning{wire.BegunByOtherKeys}},
		&wire.AskEpochSizes{Stream: stream}, &wire.EpochSize{Epoch: 1, Received: 2, FirstSeq: 3, Bytes: 4},
		&wire.Stretches{Streams: []wire.StreamStretches{{Stream: stream, Stretches: []chain.Stretch{
			{Epochs: chain.Range{First: 1, Last: 4}, Whole: true, Checkpoint: c.Hash(), Index: 2, Tip: b.Fingerprint, FirstSeq: 1, NextSeq: 9},
			{Epochs: chain.Only(7), Index: 3, Tip: chain.Hash{5}, FirstSeq: 20, NextSeq: 30},
		}}}},
		&wire.Listed{Stream: stream, Outline: chain.Outline{Epoch: 1, Received: 2, Spans: []chain.Span{c.Span(), b.Span()}}},
		&wire.Mark{State: chain.Ready, ClusterDigest: h.World.Cluster.Digest()},
		&wire.Fetch{Stream: stream, Epochs: some, Indexes: chain.Everything, Want: wire.Headers | wire.Data, Except: []chain.Range{some}},
		&wire.HeldCheckpoint{Checkpoint: checkpoint, KeyShare: &disperse.Secret{1}}, &wire.HeldCheckpoint{Checkpoint: checkpoint, OutsideGrant: true},
		&wire.HeldRun{Epoch: 1, Run: []byte("run")},
		&wire.Fetch{Stream: stream, Epochs: chain.Only(1), Indexes: some, Want: wire.Made},
		&wire.PieceSum{PieceSum: chain.PieceSum{Size: 1, Digest: c.Hash()}}, &wire.MadePiece{Checkpoint: checkpoint, Paths: path, Run: []byte("run")},
		&wire.AskSalvage{Checkpoints: [][]byte{checkpoint}}, &wire.Salvaged{KeyShare: disperse.Secret{1}}, &wire.Salvaged{Withheld: wire.LastWithholding},
		&wire.AskWords{Batches: []wire.AskedBatch{{Stream: stream, Position: chain.Position{Epoch: 1, Index: 2}, Fingerprint: b.Fingerprint}}},
		&wire.Vouched{Batch: 3, Signature: b.Signature, Word: word},
		&wire.Listen{Key: agree.Key{1}, Nonce: agree.Nonce{2}},
		&wire.Echoes{Voted: []agree.Echo{agree.NewEchoer(agree.Key{1}).Echo(&b.Fingerprint, agree.Alone)}},
		&wire.AskEchoes{Votes: []agree.Vote{agree.ForCheckpoint(c), agree.ForBatch(stream, 1, &b.SignedHeader)}, Marked: []bool{false, true}},
		&wire.Echoes{Load: 200, Nonce: agree.Nonce{2}, Voted: []agree.Echo{{Locator: 1, Tag: 2, Places: 1<<64 - 1}}, Stored: []agree.Echo{{Tag: 3, Places: 6}}, Recalled: []int{wire.MaxRecalled, 1, 2}},
		&wire.Detour{Server: 9},
		&wire.Standings{Standings: []agree.Standing{agree.Stored, agree.Silent}},
		&wire.AskVoting{}, &wire.Voting{Waits: true, Hears: 6, OpenVotes: 300},
		&wire.AskParts{Parts: []wire.Part{&wire.AskStatement{Question: question}, &wire.AskOutlines{Stream: stream, Epochs: some}, &wire.Fetch{Stream: stream, Want: wire.Data}}},
		&wire.BeginPart{Number: 700}, &wire.EndPart{}, &wire.EndPart{AskAlone: true}, &wire.EndPart{Failure: &wire.Error{Code: wire.CodeFailed, Text: "no disk"}},
	}
}

func blank(m wire.Message) wire.Message {
	return reflect.New(reflect.TypeOf(m).Elem()).Interface().(wire.Message)
}

type replay struct {
	net.Conn
	from io.Reader
}

func (r replay) Read(b []byte) (int, error) { return r.from.Read(b) }

func TestEveryMessageSurvivesAnyChunking(t *testing.T) {
	messages := append(samples(), &wire.HeldRun{Run: bytes.Repeat([]byte("large"), 20000)}, &wire.Done{})
	var stream []byte
	for _, m := range messages {
		stream = wire.AppendFrame(stream, m)
	}
	for _, chunk := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		conn := wire.NewConn(replay{from: chunk(bytes.NewReader(stream))})
		for _, want := range messages {
			got := blank(want)
			if err := conn.Expect(got); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%T came back changed (%v)", want, err)
			}
		}
		if _, err := conn.Receive(); err != io.EOF {
			t.Fatalf("at the end: %v", err)
		}
	}
}

func TestBadFramesAreErrors(t *testing.T) {
	for input, want := range map[string]error{
		"\x00\x00":              io.ErrUnexpectedEOF,
		"\x00\x00\x00\x09\x04a": io.ErrUnexpectedEOF,
		"\xff\xff\xff\xff\x04":  codec.ErrMalformed,
		"\x00\x00\x00\x01\x04a": codec.ErrMalformed,
		"\x00\x00\x00\x00\x15":  codec.ErrMalformed,
	} {
		if err := wire.NewConn(replay{from: bytes.NewBufferString(input)}).Expect(&wire.Done{}); !errors.Is(err, want) {
			t.Errorf("%q: %v, want %v", input, err, want)
		}
	}
}

func TestAServersTextCannotDriveATerminal(t *testing.T) {
	lie := &wire.Error{Text: "a\x1b[2J\n\u202e\xffb"}
	if err := (wire.Frame{Kind: wire.KindError, Body: lie.Append(nil)}).Decode(&wire.Done{}); err == nil || err.Error() != "a?[2J???b" {
		t.Fatalf("got %q", err)
	}
}

// FuzzFrames reads a stream, and decodes each frame as what it claims to be.
func FuzzFrames(f *testing.F) {
	withText := []wire.Kind{wire.KindError, wire.KindRefusal, wire.KindRelayRefusal, wire.KindFailed, wire.KindEndPart, wire.KindAbout, wire.KindAccount}
	kinds := map[wire.Kind]wire.Message{}
	for _, m := range samples() {
		kinds[m.Kind()] = m
		f.Add(wire.AppendFrame(nil, m))
	}
	nonceOfZero := slices.Concat([]byte{0, 1}, make([]byte, len(agree.Nonce{})), []byte{0, 0, 0})
	f.Add(wire.AppendFrame(nil, wire.Frame{Kind: wire.KindEchoes, Body: nonceOfZero}.Raw()))
	fuzz.Run(f, func(t *testing.T, stream []byte) {
		conn := wire.NewConn(replay{from: bytes.NewReader(stream)})
		for frame, err := conn.Receive(); err == nil && kinds[frame.Kind] != nil; frame, err = conn.Receive() {
			m := blank(kinds[frame.Kind])
			if frame.Decode(m) != nil {
				continue
			}
			again := m.Append(nil)
			cleaned := slices.Contains(withText, frame.Kind) && bytes.Contains(again, []byte("?")) // text is made printable
			if !cleaned && !bytes.Equal(again, frame.Body) {
				t.Fatalf("%T has a second encoding", m)
			}
		}
	})
}
