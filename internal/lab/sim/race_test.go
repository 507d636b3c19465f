//go:build race

package sim

import (
	"io"
	"testing"
)

// Each schedule is a test of its own, so that they can be spread over the cores.

func TestRacingSchedule1(t *testing.T)  { playRacing(t, 1) }
func TestRacingSchedule2(t *testing.T)  { playRacing(t, 2) }
func TestRacingSchedule3(t *testing.T)  { playRacing(t, 3) }
func TestRacingSchedule4(t *testing.T)  { playRacing(t, 4) }
func TestRacingSchedule5(t *testing.T)  { playRacing(t, 5) }
func TestRacingSchedule6(t *testing.T)  { playRacing(t, 6) }
func TestRacingSchedule7(t *testing.T)  { playRacing(t, 7) }
func TestRacingSchedule8(t *testing.T)  { playRacing(t, 8) }
func TestRacingSchedule9(t *testing.T)  { playRacing(t, 9) }
func TestRacingSchedule10(t *testing.T) { playRacing(t, 10) }

// playRacing plays a seed on stock Go. The race detector makes that about ten times dearer.
func playRacing(t *testing.T, seed uint64) {
	t.Parallel()
	runner := newRunner()
	runner.Patience *= 5
	report := runner.Play(t.Context(), seed, io.Discard)
	if v := report.Violation; v != nil {
		t.Errorf("%sseed %d broke %s: %s\nOn stock Go no two runs are alike. To find one that replays exactly: make sim SEEDS=1-1000",
			shortened(report.Story), seed, v.Rule, v.Detail)
	}
}
