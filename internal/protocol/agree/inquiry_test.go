package agree

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

type ballot struct{ isOver, isUnvoted, isStored bool }

func (b *ballot) IsWaiting() bool { return !b.isOver }
func (b *ballot) IsVoted() bool   { return !b.isUnvoted }
func (b *ballot) IsQueued() bool  { return b.isStored }
func (b *ballot) IsStored() bool  { return b.isStored }

func onlyAgreed(agreed, _ []*ballot) []*ballot { return agreed }

func TestAnswersAgreeBySixEchoesOrTheWordOfFour(t *testing.T) {
	for _, isUnvoted := range []bool{false, true} {
		for stored := range disperse.Servers {
			for voted := range disperse.Servers - stored {
				q := NewInquirer[*ballot]()
				q.Add(&ballot{isUnvoted: isUnvoted}, 0)
				inquiry := q.NextInquiry(1, 0)
				agreed := 0
				for peer := 1; peer < disperse.Servers; peer++ {
					standing := Silent
					if peer <= stored {
						standing = Stored
					} else if peer <= stored+voted {
						standing = Voted
					}
					for range 2 {
						agreed += len(onlyAgreed(q.TakeAnswer(inquiry, peer, []Standing{standing}, 0)))
					}
				}
				want := 0
				if stored >= 4 || stored+voted >= 6 && !isUnvoted {
					want = 1
				}
				if agreed != want {
					t.Errorf("%d stored and %d voted, where unvoted is %v: agreed %d times", stored, voted, isUnvoted, agreed)
				}
			}
		}
	}
}

func TestOldAndMisshapenAnswersCountForNothing(t *testing.T) {
	q := NewInquirer[*ballot]()
	q.Add(new(ballot), 0)
	inquiry := q.NextInquiry(1, 0)
	for peer := 1; peer <= 3; peer++ {
		q.TakeAnswer(inquiry, peer, []Standing{Stored}, 0)
	}
	if len(onlyAgreed(q.TakeAnswer(inquiry, 4, []Standing{Stored, Stored}, 0))) > 0 {
		t.Error("an answer to another question has counted")
	}
	if len(onlyAgreed(q.TakeAnswer(inquiry, 4, []Standing{Stored}, quorum.PeerFreshFor))) > 0 {
		t.Error("an old answer has counted")
	}
}

// askFor looks every 25 ms, has six peers give one answer to everything, and returns how much was asked.
func askFor(q *Inquirer[*ballot], from, until time.Duration, answer Standing) (asked int) {
	for now := from; now < until; now += 25 * time.Millisecond {
		inquiry := q.NextInquiry(2000, now)
		if inquiry == nil {
			continue
		}
		asked += len(inquiry.Ballots)
		for peer := 1; peer <= 6; peer++ {
			for _, b := range onlyAgreed(q.TakeAnswer(inquiry, peer, slices.Repeat([]Standing{answer}, len(inquiry.Ballots)), now)) {
				b.isOver = true
			}
		}
	}
	return asked
}

func TestOnlyQuestionsThatDecideAnOfferAreFree(t *testing.T) {
	const late = 100_000
	for answer, want := range map[Standing]int{Silent: 3 * questionsPerSecond, Voted: late, Stored: late} {
		q := NewInquirer[*ballot]()
		for range late {
			q.Add(new(ballot), 0)
		}
		if asked := askFor(q, 0, 2*time.Second, answer); asked > want || asked < want*9/10 {
			t.Errorf("with the answer %d, %d were asked about in two seconds, want about %d", answer, asked, want)
		}
	}
}

func TestHopelessBallotsDoNotKeepANewOneFromBeingAskedAbout(t *testing.T) {
	q := NewInquirer[*ballot]()
	for range 3 * questionsPerSecond {
		q.Add(new(ballot), 0)
	}
	askFor(q, 0, 3*time.Second, Silent)
	honest := new(ballot)
	q.Add(honest, 3*time.Second)
	if inquiry := q.NextInquiry(2000, 3*time.Second); inquiry == nil || inquiry.Ballots[0] != honest {
		t.Error("the new ballot is not the first to be asked about")
	}
}

func TestABallotIsAskedAboutAgainUntilItExpires(t *testing.T) {
	q := NewInquirer[*ballot]()
	hopeless, stored := new(ballot), &ballot{isOver: true}
	q.Add(stored, 0)
	q.Add(hopeless, 0)
	if asked := askFor(q, 0, OfferWaits, Silent); asked != int(OfferWaits/askAgainAfter) {
		t.Errorf("it was asked about %d times", asked)
	}
	if early := q.TakeExpired(OfferWaits - 1); len(early) > 0 {
		t.Error("it has expired early")
	}
	if expired := q.TakeExpired(OfferWaits); !slices.Equal(expired, []*ballot{hopeless}) {
		t.Errorf("%d have expired", len(expired))
	}
	if q.NextInquiry(1, OfferWaits) != nil || !q.IsIdle() {
		t.Error("something is left")
	}
}

// R8. To put it off would have it sent, checked and echoed again.
func TestAnOfferThatOnlyWaitsForItsTurnToBeAskedAboutIsNotPutOff(t *testing.T) {
	q := NewInquirer[*ballot]()
	q.Add(new(ballot), 0)
	const turn = 3 * OfferWaits
	if len(q.TakeExpired(turn)) > 0 {
		t.Fatal("it has expired unasked")
	}
	askFor(q, turn, turn+OfferWaits, Silent)
	if len(q.TakeExpired(turn+OfferWaits)) != 1 {
		t.Error("it does not expire although nothing has come of asking")
	}
}

func TestOnceQuestionsHelpAgainNoBallotWaitsOutItsRest(t *testing.T) {
	q := NewInquirer[*ballot]()
	const began, step = time.Second, 25 * time.Millisecond
	for now := began; now < began+askAgainAfter; now += step {
		q.Add(new(ballot), now)
		askFor(q, now, now+step, Silent)
	}
	if asked := askFor(q, began+askAgainAfter, began+askAgainAfter+2*step, Voted); asked != int(askAgainAfter/step) {
		t.Errorf("only %d were asked about", asked)
	}
}

func TestABallotThatOthersWaitForPassesTheLineOnce(t *testing.T) {
	q := NewInquirer[*ballot]()
	older, awaited := new(ballot), new(ballot)
	q.Add(older, 0)
	q.Add(awaited, 0)
	for _, want := range []*ballot{awaited, older} {
		q.AddFirst(awaited, 0)
		if inquiry := q.NextInquiry(1, 0); inquiry.Ballots[0] != want {
			t.Fatalf("the awaited one is asked about: %v", want != awaited)
		}
	}
	if q.NextInquiry(1, 0) != nil {
		t.Error("it has kept its old place in the line too")
	}
}
