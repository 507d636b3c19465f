package repair

import (
	"testing"
	"time"
)

// R17. Two answers in three are also held up by a disk.
func TestAMakerAsksForWhatItsLinkBringsInAMoment(t *testing.T) {
	const wanted = 1 << 20
	for _, bytesPerSecond := range []int{125_000, 2_750_000, 12_000_000, 1_100_000_000} {
		g := newGathering()
		var part gathered
		isWorthwhile := true
		for answer := 0; answer < 100 && isWorthwhile; answer++ {
			part, _ = g.enter(t.Context(), wanted)
			onTheLink := time.Duration(part.bytes) * time.Second / time.Duration(bytesPerSecond)
			isWorthwhile = g.leave(part, onTheLink+time.Duration(answer%3)*50*time.Millisecond)
		}
		want := min(wanted, int(gatheringQueue.Seconds()*float64(bytesPerSecond)))
		if isWorthwhile != (want > leastGathered) {
			t.Errorf("at %d bytes a second, that making is worthwhile is %v", bytesPerSecond, isWorthwhile)
		}
		if isWorthwhile && (part.bytes > want+1 || part.bytes < want*9/10) {
			t.Errorf("at %d bytes a second it asks for %d, want %d", bytesPerSecond, part.bytes, want)
		}
	}
}
