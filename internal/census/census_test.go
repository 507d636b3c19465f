package census

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestHowALifeStands(t *testing.T) {
	now := time.Unix(1e9, 0)
	long, ahead := now.Add(-3*time.Minute), now.Add(3*time.Minute)
	for _, c := range []struct {
		life      Life
		state     State
		isOverdue bool
	}{
		{Life{LastHeard: now}, Running, false},
		{Life{LastHeard: now, IsIdle: true}, Quiet, false},
		{Life{LastHeard: long, IsIdle: true}, Silent, true},
		{Life{LastHeard: now, IsPaused: true}, Silent, true},
		{Life{LastHeard: now, HasLostEnd: true, IsStopped: true}, Silent, true},
		{Life{LastHeard: now, IsStopped: true}, Stopped, false},
		{Life{LastHeard: long, IsStopped: true}, Stopped, true},
		{Life{LastHeard: ahead}, Ahead, true},
		{Life{LastHeard: long, IsRevoked: true}, Revoked, false},
		{Life{LastHeard: long, IsRevoked: true, IsRetired: true}, Retired, false},
		{Life{IsRevoked: true, IsExpired: true, IsHeld: true}, Held, false},
	} {
		lately := Lately(now, DefaultSilence)
		if state, isOverdue := StateOf(c.life, lately), IsOverdue(c.life, lately); state != c.state || isOverdue != c.isOverdue {
			t.Errorf("%+v is %s, and overdue: %t", c.life, state, isOverdue)
		}
	}
}

// Servers answer after as many seconds as their number, and the last one never does.
func TestSlowServersCostOnlyTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask := func(ctx context.Context, server int) (int, error) {
			delay := time.Duration(server) * time.Second
			if server == 9 {
				delay = time.Hour
			}
			select {
			case <-time.After(delay):
				return server, nil
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}
		began := time.Now()
		result := Ask(t.Context(), ask, Seven, AsLongAgain(time.Second))
		if took := time.Since(began); len(result.Answers) != 9 || took != 12*time.Second || !errors.Is(result.Failures[9], context.Canceled) {
			t.Errorf("after %v: %+v", took, result)
		}
	})
}

func TestThreeLiarsCannotDenyAnIdentity(t *testing.T) {
	var failures Failures
	for server := range 4 {
		if failures.Denial() != nil {
			t.Fatalf("%d servers are believed", server)
		}
		failures[server] = &wire.Error{Code: wire.CodeDenied, Text: "revoked"}
	}
	if failures.Denial() == nil {
		t.Error("four servers are not believed")
	}
}
