package planted

// A Test is one of the ordinary tests.
type Test struct{ Package, Name string }

// seldomReached has the bugs that few schedules reach, so that any change to the product
// may draw a run in which none does. Each has a test that sets up just that case.
var seldomReached = map[string]Test{
	"receipt-for-a-fingerprint": {"./internal/protocol/chain", "TestOnlyInAMarkedEpochIsAReceiptForTheSignatureToo"},
	"only-near-rivals":          {"./internal/protocol/agree", "TestRecordsThatAreNoRivalsShareNoNumber"},
	"votes-not-copied":          {"./test/refill", "TestARefillCopiesAVoteThatFourPeersHaveEvenBesideARival"},
}

// OrdinaryTest returns the test that must fail with b, if few schedules reach b.
func (b *Bug) OrdinaryTest() (test Test, hasOne bool) {
	test, hasOne = seldomReached[b.Name]
	return test, hasOne
}
