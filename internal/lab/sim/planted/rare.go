package planted

// A Test is one of the ordinary tests.
type Test struct{ Package, Name string }

// seldomReached has the bugs that few schedules reach, so that any change to the product
// may draw a run in which none does. Each has a test that sets up just that case.
var seldomReached = map[string]Test{
	"receipt-for-a-fingerprint": {"./internal/protocol/chain", "TestOnlyInAMarkedEpochIsAReceiptForTheSignatureToo"},
	"only-near-rivals":          {"./internal/protocol/agree", "TestRecordsThatAreNoRivalsShareNoNumber"},
	"votes-not-copied":          {"./test/refill", "TestARefillCopiesAVoteThatFourPeersHaveEvenBesideARival"},

	// It takes a new disk and a whole probation to make use of an old echo. Package model has the history.
	"parcel-renews-a-tally":       {"./test/attack", "TestARepeatedParcelKeepsNoEchoFresh"},
	"parcel-renews-an-early-echo": {"./internal/protocol/agree", "TestALaterEchoOfAParcelKeepsNoOtherPlaceFresh"},
}

// backedUp has the bugs in rules that agreement backs up. It takes a further fault to show that such a
// rule is broken, and no schedule is known to have one. So each is left to a test of the rule itself.
var backedUp = map[string]Test{
	"no-probation":                  {"./internal/protocol/catchup", "TestAProbationIsAWaitAComparisonAndASecondWait"},
	"past-has-tickets":              {"./internal/protocol/seal", "TestATicketRatchetHoldsNothingThatLeadsToAnEarlierKey"},
	"cut-passes-missing-numbers":    {"./internal/protocol/expiry", "TestHowFarAServerReaches"},
	"second-writer-wins":            {"./internal/server/ledger", "TestAnEpochIsNotForgottenWhileOnlyMemoryHasIt"},
	"repeat-with-another-signature": {"./internal/server/ledger", "TestARepeatMustHaveTheSignatureThatIsHeld"},
	"numbers-overrun":               {"./internal/server", "TestACheckpointCannotStartBeyondALaterOne"},
}

// OrdinaryTest returns the test that must fail with b, if few schedules reach b.
func (b *Bug) OrdinaryTest() (test Test, hasOne bool) {
	test, hasOne = seldomReached[b.Name]
	return test, hasOne
}

// OnlyTest returns the test that must fail with b, if no schedule is expected to.
func (b *Bug) OnlyTest() (test Test, hasOne bool) {
	test, hasOne = backedUp[b.Name]
	return test, hasOne
}
