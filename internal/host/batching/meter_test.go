package batching

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// R27. Inputs offer entries for two minutes of a made-up clock. In the second
// minute, when the burst is long gone, they get what the rule says.
func TestTheLoudestInputIsHeldBackFirst(t *testing.T) {
	const rate = 64 << 10
	type input struct {
		size  int64
		every time.Duration
		quiet bool // it must never be refused
	}
	login := input{300, 100 * time.Millisecond, true}
	flood := input{1000, time.Millisecond, false}
	for name, inputs := range map[string][]input{
		"one flood":           {flood, login},
		"five floods":         {flood, flood, flood, flood, flood, login},
		"huge entries":        {{chain.MaxEntry, time.Millisecond, false}, login},
		"tiny entries":        {{30, time.Millisecond, false}, flood, login},
		"a quarter of it all": {flood, {1600, 100 * time.Millisecond, true}},
	} {
		for _, behind := range []bool{false, true} {
			if behind && name == "a quarter of it all" {
				continue // that is all of its fair share then
			}
			start := time.Unix(1e9, 0)
			m := resumeMeter(trust.Allowance{BytesPerSecond: rate, Burst: trust.MinAllowanceBurst}, 0, 0, start)
			loud := make([]loudness, len(inputs))
			var admitted int64
			for passed := time.Duration(0); passed < 2*time.Minute; passed += time.Millisecond {
				m.refill(start.Add(passed), behind)
				for i, in := range inputs {
					if passed%in.every != 0 {
						continue
					}
					loud[i].fade(start.Add(passed))
					if m.admits(in.size, loud[i].rate, behind) {
						m.spent += float64(in.size)
						loud[i].rate += float64(in.size)
						admitted += in.size
					} else if in.quiet {
						t.Fatalf("%s (behind: %v): the quiet input was refused after %v", name, behind, passed)
					}
				}
			}
			least, most := int64(115*rate), int64(120*rate+trust.MinAllowanceBurst)
			if behind {
				least, most = 0, 62*rate
			}
			if admitted < least || admitted > most {
				t.Errorf("%s (behind: %v): %d bytes were admitted, want %d to %d", name, behind, admitted, least, most)
			}
		}
	}
}
