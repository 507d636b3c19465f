package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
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
	r.expectDamageAwaited()
}

func (r *rack) expectDamageAwaited() {
	r.Helper()
	must(r, r.store.verifyBelowSuspendedCuts())
	r.tend()
	if len(r.lacking()) == 0 {
		r.Fatal("the damage has cost nothing")
	}
	if !r.awaits() {
		r.Error("it lacks records, and awaits none")
	}
}

// The server is stopped for the copy, and has first been started without that disk.
func TestDamageThatNoOrderCanHaveMadeIsAwaited(t *testing.T) {
	t.Parallel()
	purge := func(r *rack, from uint32, isWaiting bool) {
		r.options.Policy, r.options.UnerasedPurges = purging(r.host.stream, from), map[chain.Stream]bool{r.host.stream: isWaiting}
		r.restart()
		r.tend()
	}
	for order, obey := range map[string]func(*rack){
		"a cut that only hides": func(r *rack) { must(r, r.store.AddCutsWithoutErasing(cutOf(r.host, 12, 0))) },
		"a suspended cut": func(r *rack) {
			must(r, errors.Join(r.store.AddCuts(cutOf(r.host, 12, 0)), r.store.SuspendCuts(isAlwaysHeld), r.store.verifyBelowSuspendedCuts()))
		},
		"a purge that only hides": func(r *rack) { purge(r, 1, true) },
		"a purge of later epochs": func(r *rack) { purge(r, 13, false) },
		"a suspended purge": func(r *rack) {
			r.store.SetPolicy(purging(r.host.stream, 1))
			r.options.Policy = purging(r.host.stream, trust.Suspended)
			r.store.SetPolicy(r.options.Policy)
			r.tend()
		},
	} {
		t.Run(order, func(t *testing.T) {
			r := newFilledRack(t)
			obey(r)
			r.beginCopy(true)
			r.mounts.Set(r.disks[0], faultfs.Unmounted)
			r.restart()
			r.tend()
			r.mounts.Set(r.disks[0], faultfs.None)
			must(t, r.store.lookAtDisk(r.store.disks.all[0]))
			must(t, r.store.settleObjects())
			r.expectDamageAwaited()
		})
	}
}
