package outbound

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A starving plays two relays that save everything on servers 0 to 6, and the other three
// servers behind them.
type starving struct {
	*rig
	holds [disperse.Servers]map[*Item]bool
	items []*Item

	silent   disperse.Set // servers that give no word
	forgets  disperse.Set // servers that claim to take what is resent, and then to lack it
	hostile  string       // a relay that treats the three as if they were those two kinds
	deaf     bool         // the hostile relay answers nothing but offers
	asked    int          // questions
	resentTo [disperse.Servers]int

	askedSigners int // questions to servers 0 to 6
}

func newStarving(t *testing.T, hosts, relays int) *starving {
	s := &starving{rig: newRig(t, hosts, relays), hostile: "none"}
	for server := range s.holds {
		s.holds[server] = map[*Item]bool{}
	}
	for route := range s.box.routes() {
		s.box.Connected(route)
	}
	return s
}

// writeEpoch saves an epoch of some batches.
func (s *starving) writeEpoch(host int, epoch uint32, batches int) {
	s.items = append(s.items, s.open(host, epoch))
	for range batches {
		s.items = append(s.items, s.batch(host, 4<<10))
	}
	s.run(100 * time.Millisecond)
}

func (s *starving) run(d time.Duration) {
	const step = 10 * time.Millisecond
	for range d / step {
		for _, route := range slices.Collect(s.box.routes()) {
			for _, request := range s.requests(route) {
				s.answer(route, request)
				s.review()
			}
		}
		s.pass(step)
	}
}

func (s *starving) answer(route *Route, request Request) {
	isHostile := route.Relay.Name == s.hostile
	switch {
	case request.Kind == Offer:
		s.save(route, request)
		for server := range firstSeven.All() {
			s.holds[server][request.Item] = true
		}
	case isHostile && s.deaf:
	case request.Kind == Question:
		s.asked++
		if request.Servers&firstSeven != 0 {
			s.askedSigners++
		}
		var words []chain.Word
		for server := range (request.Servers &^ s.silent).All() {
			if !isHostile {
				words = append(words, s.word(server, request.Checkpoint))
			}
		}
		s.box.Held(route, request.ID, words, s.now)
	default:
		for _, it := range request.Items {
			if !it.isSaved() || it.Checkpoint != request.Checkpoint {
				s.t.Fatal("a batch is resent that is not saved, or under another's checkpoint")
			}
			s.resentTo[request.Server]++
			s.holds[request.Server][it] = s.holds[request.Server][it] || !isHostile && !s.forgets.Has(request.Server)
		}
		s.box.Resent(route, request.ID, true, s.now)
	}
}

// word lists the checkpoint, which the question itself has brought, and the batches that the server holds.
func (s *starving) word(server int, checkpoint *Checkpoint) chain.Word {
	word := chain.Word{Server: uint8(server), Kind: chain.WordHeld, Checkpoint: checkpoint.Hash}
	for _, it := range s.items {
		if it.Checkpoint == checkpoint && (it.IsCheckpoint() || s.holds[server][it]) {
			word.Indexes = append(word.Indexes, chain.Only(it.Header.Index))
		}
	}
	return word
}

func (s *starving) expectUnconfirmed(want int) {
	s.t.Helper()
	if got := s.box.AwaitingBackfill(1); got != want {
		s.t.Fatalf("%d items are kept, want %d; resent: %v", got, want, s.resentTo)
	}
}

// R31.
func TestAnItemIsKeptUntilAllTenHaveSignedForIt(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 2)
	s.silent = lastThree
	s.writeEpoch(0, 2, 100)
	s.writeEpoch(0, 3, 100)
	for _, it := range s.items[:50] {
		s.holds[8][it] = true
	}
	for server := range lastThree.All() {
		s.run(time.Minute)
		s.expectUnconfirmed(202)
		if s.resentTo[server] > 0 {
			t.Fatalf("server %d was sent shares although it gives no word", server)
		}
		s.silent = s.silent.Without(server)
	}
	s.run(3 * surveyEvery)
	s.expectUnconfirmed(0)
	if want := [disperse.Servers]int{7: 200, 8: 151, 9: 200}; s.resentTo != want {
		t.Errorf("the servers were resent %v, want %v", s.resentTo, want)
	}
	if s.asked > 3*60/4+6 {
		t.Errorf("%d questions were asked in three minutes", s.asked)
	}

	asked := s.asked
	s.run(time.Minute)
	if s.asked > asked || len(s.box.hosts[0].margin.kept) > 0 {
		t.Error("a host that is level still asks, or remembers")
	}
}

// R31.
func TestOneHonestRelayIsEnoughForTheMargin(t *testing.T) {
	t.Parallel()
	for _, hostile := range []string{"r0", "r1"} {
		for _, deaf := range []bool{false, true} {
			s := newStarving(t, 1, 2)
			s.hostile = hostile
			s.deaf = deaf
			s.writeEpoch(0, 2, 300)
			s.run(time.Minute)
			s.expectUnconfirmed(0)
		}
	}
}

func TestAWordCountsOnlyForItsOwnEpochAndKind(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 0)
	s.writeEpoch(0, 2, 3)
	s.pass(surveyEvery * 3 / 2)
	question := s.requests(s.box.main)[0]
	var words []chain.Word
	everything := []chain.Range{{First: 0, Last: 100}}
	for server := range lastThree.All() {
		words = append(words,
			chain.Word{Server: uint8(server), Kind: chain.WordHeld, Checkpoint: hashOf(999), Indexes: everything},
			chain.Word{Server: uint8(server), Kind: chain.WordOverAllowance, Checkpoint: question.Checkpoint.Hash, Indexes: everything})
	}
	s.box.Held(s.box.main, question.ID, words, s.now)
	s.expectUnconfirmed(4)
}

// R26.
func TestAServerThatClaimsToLackEverythingIsResentLittle(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 2)
	s.forgets = disperse.Set(0).With(9)
	s.writeEpoch(0, 2, 100)
	s.run(10 * time.Minute)
	if times := s.resentTo[9] / 100; times < 5 || times > 15 || s.resentTo[8] != 100 {
		t.Errorf("in ten minutes the servers were resent %v", s.resentTo)
	}
}

// R26.
func TestALiarCannotHaveTheSignersAskedAboutEveryEpoch(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 2)
	s.forgets = disperse.Set(0).With(9)
	for epoch := range uint32(30) {
		s.writeEpoch(0, 2+epoch, 2)
	}
	s.run(10 * time.Minute)
	if s.askedSigners == 0 || s.askedSigners > 15 {
		t.Errorf("in ten minutes the signers were asked %d times", s.askedSigners)
	}
}

func TestAServerThatWasAwayForLongIsAskedOnlyAboutWhatIsResentNext(t *testing.T) {
	t.Parallel()
	const epochs = 10
	s := newStarving(t, 1, 2)
	s.silent = lastThree
	for epoch := range uint32(epochs) {
		s.writeEpoch(0, 2+epoch, enoughToResend)
	}
	s.run(2 * surveyEvery)

	s.silent = 0
	s.asked = 0
	for s.resentTo[9] == 0 {
		s.run(10 * time.Millisecond)
	}
	if s.asked > 1 {
		t.Errorf("%d questions were asked before anything was resent", s.asked)
	}
	s.run(2 * time.Minute)
	s.expectUnconfirmed(0)
	if s.resentTo[9] != epochs*enoughToResend {
		t.Errorf("%d shares were resent for %d batches", s.resentTo[9], epochs*enoughToResend)
	}
}

// When a server returns to a whole fleet, each request waits its turn at the relay.
func TestWhatWaitsAtAnHonestRelayIsNotResentByTheOther(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 2)
	s.silent = lastThree.Without(9)
	s.writeEpoch(0, 2, 3*resendBatches)
	const queueing, step = 15 * time.Second, 100 * time.Millisecond
	for range 2 * time.Minute / step {
		for _, route := range slices.Collect(s.box.routes()) {
			for _, request := range s.requests(route) {
				if request.Kind == Resend {
					for range queueing / step {
						s.pass(step)
					}
					if _, isOpen := s.box.Requested(route, request.ID); !isOpen {
						t.Fatal("the host has given up on a request that the relay still has")
					}
				}
				s.answer(route, request)
				s.review()
			}
		}
		s.pass(step)
	}
	if s.resentTo[9] != 3*resendBatches {
		t.Errorf("%d shares were resent for %d batches", s.resentTo[9], 3*resendBatches)
	}
}

func TestWhatTheSpoolHasDroppedIsLeftToRepair(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 0)
	s.writeEpoch(0, 2, 10)
	s.box.FileRemoved(1)
	s.run(2 * surveyEvery)
	if s.asked > 0 || len(s.box.hosts[0].margin.kept) > 0 {
		t.Error("it is still asked about, or remembered")
	}
}

// R17. Each of many hosts has something for a server that has come back, and does not answer.
func TestResendingsAreBoundedAndGoAfterOffers(t *testing.T) {
	t.Parallel()
	const hosts = 60
	s := newStarving(t, hosts, 0)
	s.silent = lastThree.Without(9)
	for host := range hosts {
		s.writeEpoch(host, 2, 0)
	}
	s.run(2 * surveyEvery)
	for range 100 {
		for host := range hosts {
			s.items = append(s.items, s.batch(host, 4<<10))
		}
	}
	s.saveAll()
	s.pass(surveyEvery * 5 / 4)
	route := s.box.main
	for _, question := range s.requests(route) {
		s.answer(route, question)
	}
	live := s.batch(0, 256)
	requests := s.requests(route)
	s.expectOffers(requests[:1], live)
	var size int64
	for _, request := range requests[1:] {
		for _, it := range request.Items {
			size += it.shareSize()
		}
	}
	if size < resendWindow || size > resendWindow+resendSize {
		t.Errorf("%d bytes of shares are read back at once", size)
	}
}

// R31. Server 9 is down, server 8 lies, and only the spare reaches server 7.
func TestAHostThatClosesLevelsWhomItCanAndWaitsForNoOther(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 2)
	s.hostile = "r0"
	s.silent = disperse.Set(0).With(9)
	s.forgets = disperse.Set(0).With(8)
	s.writeEpoch(0, 2, 100)
	s.box.Closing(s.now)
	s.review()
	if s.box.IsLevel() {
		t.Fatal("it does not wait")
	}
	s.run(time.Second)
	if !s.box.IsLevel() || s.resentTo[7] < 100 || !s.holds[7][s.items[100]] {
		t.Errorf("level: %v; resent: %v", s.box.IsLevel(), s.resentTo)
	}
}

func TestAServerThatReturnsIsResentToAtOnce(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 3, 0)
	s.silent = lastThree
	for host := range 3 {
		s.writeEpoch(host, 2, 10)
	}
	s.run(time.Second)

	s.silent = 0
	s.box.ServerReturned(9, s.now)
	s.review()
	s.run(time.Second)
	if s.resentTo[9] != 30 {
		t.Errorf("%d of 30 shares are resent a second after the return", s.resentTo[9])
	}
}

// R26.
func TestALiarThatKeepsReturningCausesFewQuestions(t *testing.T) {
	t.Parallel()
	s := newStarving(t, 1, 2)
	s.silent = lastThree
	s.writeEpoch(0, 2, 10)
	const length = time.Minute
	for range length / time.Second {
		s.box.ServerReturned(9, s.now)
		s.review()
		s.run(time.Second)
	}
	if usual := int(length / surveyEvery); s.asked > usual*3/2 {
		t.Errorf("%d questions were asked, where %d are usual", s.asked, usual)
	}
}

func TestALargeEmitterThatIsClosingDoesNotAskForAllHostsAtOnce(t *testing.T) {
	t.Parallel()
	const hosts = 2000
	s := newStarving(t, hosts, 0)
	for host := range hosts {
		s.items = append(s.items, s.open(host, 2))
	}
	s.run(100 * time.Millisecond)
	s.box.Closing(s.now)
	s.review()
	s.run(50 * time.Millisecond)
	if s.asked == 0 || s.asked > hosts/2 {
		t.Errorf("%d of %d hosts have asked in the first moment", s.asked, hosts)
	}
	s.run(time.Second)
	if !s.box.IsLevel() {
		t.Error("it is still not done")
	}
}

// All hosts hear of a return at the same moment, and each survey has most servers sign a word.
func TestAFleetDoesNotQuestionTheServersAllAtOnceWhenOneReturns(t *testing.T) {
	t.Parallel()
	const hosts = 100
	asked := 0
	for host := range uint64(hosts) {
		s := newStarving(t, 1, 40)
		s.box.random = rand.New(rand.NewPCG(host, 0))
		s.silent = lastThree
		s.writeEpoch(0, 2, 1)
		s.box.ServerReturned(9, s.now)
		s.review()
		s.run(time.Second)
		asked += s.asked
	}
	if asked > hosts/10 {
		t.Errorf("%d of %d hosts asked within a second", asked, hosts)
	}
}
