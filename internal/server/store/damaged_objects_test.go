package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestWhatTheDamagedBlocksOfAnObjectHadIsAwaited(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"the copy ends", "another disk has it", "it is repaired", "it was never saved"} {
		t.Run(ending, func(t *testing.T) {
			r := newFilledRack(t)
			path := r.objects(0)[0]
			sound, err := os.ReadFile(path)
			must(t, err)
			finish := r.beginCopy(true)
			for range 2 {
				r.restart()
				r.tend()
				if !r.awaits() || r.spansOnceAway() == 0 {
					t.Fatalf("that it awaits something is %t, and %d spans were away", r.awaits(), r.spansOnceAway())
				}
			}
			switch ending {
			case "the copy ends":
				finish()
			case "another disk has it":
				must(t, os.WriteFile(filepath.Join(filepath.Dir(r.objects(1)[0]), filepath.Base(path)), sound, 0o600))
			case "it is repaired":
				r.append(r.lacking())
			case "it was never saved":
				for range 2 { // epochs in an object
					if awaited, _ := r.store.FirstAwaited(r.host.stream, 0); awaited != nil {
						r.store.StopAwaiting(awaited)
					}
				}
				for _, record := range r.lacking() {
					delete(r.model, spanOf(record).Tip)
				}
			}
			r.tend()
			r.tend()
			if r.store.LacksObjects() || len(r.lacking()) > 0 {
				t.Errorf("that it lacks objects is %t, and it lacks %d records", r.store.LacksObjects(), len(r.lacking()))
			}
			r.expectRemoved([]string{path})
		})
	}
}

func TestARewriteThatIsFirstToFindDamageInAnObjectKeepsItsIndexes(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	r.beginCopy(true)
	for _, f := range r.store.view.Load().segments {
		must(t, r.store.merge([]*file{f}, r.store.unpaced()))
	}
	if !r.awaits() {
		t.Error("it has forgotten what the object had")
	}
}

func TestTheHolesOfASuspendedOrderAreNotAwaited(t *testing.T) {
	t.Parallel()
	for order, punchAndSuspend := range map[string]func(*rack){
		"a purge": func(r *rack) {
			r.store.SetPolicy(purging(r.host.stream, 10))
			r.tend()
			r.store.SetPolicy(nil)
		},
		"a cut": func(r *rack) {
			must(r, r.store.AddCuts(cutOf(r.host, 2, 0)))
			must(r, errors.Join(r.store.punchExpired(r.store.view.Load().segments[0]), r.store.SuspendCuts(isAlwaysHeld)))
		},
	} {
		t.Run(order, func(t *testing.T) {
			r := newFilledRack(t)
			punchAndSuspend(r)
			for range 2 {
				r.restart()
				must(t, errors.Join(r.store.verifySuspended(), r.store.verifyBelowSuspendedCuts()))
				if len(r.lacking()) == 0 || r.awaits() {
					t.Fatalf("it lacks %d records, and that it awaits some is %t", len(r.lacking()), r.awaits())
				}
			}
		})
	}
}

func TestDamageBelowASuspendedCutIsAwaited(t *testing.T) {
	t.Parallel()
	r := newFilledRack(t)
	must(t, errors.Join(r.store.AddCuts(cutOf(r.host, 12, 0)), r.store.SuspendCuts(isAlwaysHeld), r.store.verifyBelowSuspendedCuts()))
	r.beginCopy(true)
	r.tend()
	if len(r.lacking()) == 0 {
		t.Fatal("the damage has cost nothing")
	}
	awaits := r.awaits()
	knownbug.Expect(t, "damage that an order could explain passes for a hole of the store's own", func(t testing.TB) {
		if !awaits {
			t.Error("it lacks records, and awaits none")
		}
	})
}
