package budget

import (
	"math/rand/v2"
	"testing"
	"time"
)

var allowance = Allowance{PerSecond: 1 << 20, Burst: 8 << 20}

func TestAFloodGetsItsAllowanceAndNeverNothing(t *testing.T) {
	for _, backfill := range []bool{false, true} {
		var life Life
		var total, inTheLastSecond int64
		const seconds, record = 100, 64 << 10
		for now := time.Duration(0); now < seconds*time.Second; now += time.Millisecond {
			// A thief tries both kinds of offer.
			for life.Draw(now, allowance, record, backfill) || life.Draw(now, allowance, record, false) {
				total += record
				if now >= (seconds-1)*time.Second {
					inTheLastSecond += record
				}
			}
		}
		most := 2*allowance.Burst + (seconds+allowanceSlack)*allowance.PerSecond + record
		if total > most || inTheLastSecond < allowance.PerSecond-record {
			t.Errorf("%d bytes in all, of at most %d, and %d in the last second", total, most, inTheLastSecond)
		}
	}
}

// The network delays offers by up to four seconds, and backfill takes all that it can.
func TestAHostThatPacesItselfIsNeverRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var life Life
	var own bucket
	var arrived time.Duration
	for sent := time.Duration(0); sent < time.Hour; sent += time.Duration(random.IntN(300)) * time.Millisecond {
		own.drain(sent, float64(allowance.PerSecond))
		size := 1 + random.Int64N(2<<20)
		if own.used+float64(size) > float64(allowance.Burst) {
			continue
		}
		own.used += float64(size)
		if random.IntN(50) == 0 {
			arrived = max(arrived, sent+4*time.Second)
		}
		arrived = max(arrived, sent)
		for life.Draw(arrived, allowance, 2<<20, true) {
		}
		if !life.Draw(arrived, allowance, size, false) {
			t.Fatalf("refused after %v", sent)
		}
	}
}

func TestFloodsLeaveTheLastRoomToOthers(t *testing.T) {
	for _, floods := range []int{1, 3, 100} {
		const size, record = 256 << 20, 64 << 10
		disk := Disk{Space: Room{size, size}, Backlog: Room{1, 1}}
		lives := make([]Life, floods)
		for wrote := true; wrote; {
			wrote = false
			for i := range lives {
				if !lives[i].IsHeldBack(0, disk) {
					lives[i].Stored(0, record)
					disk.Space.Left -= record
					wrote = true
				}
			}
		}
		if disk.Space.Left < size/int64(floods+4) || disk.Space.Left > size/spaceIsShortAt {
			t.Errorf("%d floods leave %d of %d bytes", floods, disk.Space.Left, size)
		}
		var quiet Life
		quiet.Stored(0, record)
		if quiet.IsHeldBack(0, disk) || lives[0].IsHeldBack(4*spaceHalfLife, disk) {
			t.Errorf("with %d floods a quiet host is held back, or a flood for ever", floods)
		}
	}
}

// R27. Floods write as fast as they are let, and the logs are rewritten a whole one at a time. What
// has been let in shows in the backlog only a commit later. The quiet host has just written a few large entries.
func TestFloodsNeverFillTheBacklogOfLogs(t *testing.T) {
	const size, log, commit = 256 << 20, 32 << 20, 8 << 20
	const commitEvery, rewriteEvery = 20 * time.Millisecond, 2 * time.Second
	for _, floods := range []int{1, 10, 100, 300} {
		for _, record := range []int64{8 << 10, 64 << 10, 512 << 10} {
			disk := Disk{Space: Room{1, 1}, Backlog: Room{size, size}}
			lives := make([]Life, floods)
			var quiet Life
			quiet.Stored(0, 3<<20)
			var queued, flooded int64
			next := 0
			for now := commitEvery; now < 2*time.Minute; now += commitEvery {
				committing := queued
				queued = 0
				for refusals := 0; queued < commit && refusals < floods; next++ {
					life := &lives[next%floods]
					if life.IsRecordHeldBack(now, disk, record) {
						refusals++
						continue
					}
					life.Stored(now, record)
					queued += record
				}
				flooded += committing
				disk.Backlog.Left -= committing
				if disk.Backlog.Left <= 0 || quiet.IsRecordHeldBack(now, disk, 200) {
					t.Errorf("%d floods of %d bytes leave %d after %v, and the quiet host is refused", floods, record, disk.Backlog.Left, now)
					break
				}
				quiet.Stored(now, 200)
				if now%rewriteEvery == 0 {
					disk.Backlog.Left = min(size, disk.Backlog.Left+log)
				}
			}
			if !t.Failed() && flooded < size {
				t.Errorf("%d floods of %d bytes were silenced after %d", floods, record, flooded)
			}
		}
	}
}

// R27. A host that has written nothing lately offers one entry of 160 KiB, which is too large for a trickle.
func TestFloodsLeaveAQuietHostRoomForALargeEntry(t *testing.T) {
	const size, log, commit = 256 << 20, 32 << 20, 8 << 20
	const commitEvery, rewriteEvery = 20 * time.Millisecond, 2 * time.Second
	const floods, floodsRecord, quietRecord = 100, 64 << 10, 40 << 10
	disk := Disk{Space: Room{1, 1}, Backlog: Room{size, size}}
	lives := make([]Life, floods)
	var queued int64
	next, tries, refused := 0, 0, 0
	for now := commitEvery; now < 2*time.Minute; now += commitEvery {
		committing := queued
		queued = 0
		for refusals := 0; queued < commit && refusals < floods; next++ {
			life := &lives[next%floods]
			if life.IsRecordHeldBack(now, disk, floodsRecord) {
				refusals++
				continue
			}
			life.Stored(now, floodsRecord)
			queued += floodsRecord
		}
		disk.Backlog.Left -= committing
		tries++
		if new(Life).IsRecordHeldBack(now, disk, quietRecord) {
			refused++
		}
		if now%rewriteEvery == 0 {
			disk.Backlog.Left = min(size, disk.Backlog.Left+log)
		}
	}
	if refused > 0 {
		t.Errorf("it is refused at %d moments of %d", refused, tries)
	}
}

// R27. Each of a thief's lives is quiet until it offers its one large record.
func TestQuietLivesThatAllWriteAtOnceLeaveRoomForTrickles(t *testing.T) {
	const size, commit, record = 256 << 20, 8 << 20, 512 << 10
	disk := Disk{Space: Room{1, 1}, Backlog: Room{size, size}}
	var queued int64
	for range 2 * size / commit {
		committing := queued
		queued = 0
		for queued < commit && !new(Life).IsRecordHeldBack(0, disk, record) {
			queued += record
		}
		disk.Backlog.Left -= committing
	}
	var honest Life
	honest.Stored(0, 3<<20)
	if honest.IsRecordHeldBack(0, disk, 200) {
		t.Errorf("%d bytes are left, and a trickle is refused", disk.Backlog.Left)
	}
}

// refusalsAmongMixedFloods returns how often an honest trickle is refused, while so many stolen
// lives write large records whenever they may, and trickles otherwise. As in a server's ledger,
// a record counts in the backlog from when it is let in.
func refusalsAmongMixedFloods(stolen int, honestEvery time.Duration) (refused int) {
	const size, log, commit, large, small = 256 << 20, 32 << 20, 8 << 20, 512 << 10, 16 << 10
	const step = 20 * time.Millisecond
	disk := Disk{Space: Room{1, 1}, Backlog: Room{size, size}}
	lives := make([]Life, stolen)
	var honest Life
	next := 0
	for now := step; now < 2*time.Minute; now += step {
		var queued int64
		for refusals := 0; queued < commit && refusals < stolen; next++ {
			life, bytes := &lives[next%stolen], int64(large)
			if life.IsRecordHeldBack(now, disk, bytes) {
				bytes = small
			}
			if life.IsRecordHeldBack(now, disk, bytes) {
				refusals++
				continue
			}
			life.Stored(now, bytes)
			queued += bytes
			disk.Backlog.Left -= bytes
		}
		if honest.IsRecordHeldBack(now, disk, 200) {
			refused++
		} else if now%honestEvery == 0 {
			honest.Stored(now, 200)
			disk.Backlog.Left -= 200
		}
		if now%(2*time.Second) == 0 {
			disk.Backlog.Left = min(size, disk.Backlog.Left+log)
		}
	}
	return refused
}

func TestFloodsThatAlsoTrickleLeaveRoomForAnHonestTrickle(t *testing.T) {
	const busy, quiet = 20 * time.Millisecond, time.Second
	for stolen, honestEvery := range map[int]time.Duration{400: busy, 800: busy, 1200: busy, 4000: quiet} {
		if refused := refusalsAmongMixedFloods(stolen, honestEvery); refused > 0 {
			t.Errorf("among %d stolen lives it is refused %d times", stolen, refused)
		}
	}
}

func TestAThiefsBackfillLeavesOthersTheirPart(t *testing.T) {
	now := time.Duration(0)
	p := newPacer(8, func() time.Duration { return now })
	var thief, honest Life
	refused := 0
	for ; now < 10*time.Second; now += 10 * time.Millisecond {
		for range 20 {
			if thief.TakeBackfillTurn(p, now, 256<<10) {
				p.KeptDelay(now, 256<<10)
			} else {
				refused++
			}
		}
		if !honest.TakeBackfillTurn(p, now, 10<<10) {
			t.Fatalf("an honest host's backfill is refused after %v", now)
		}
	}
	if refused < 19_000 {
		t.Errorf("the thief was refused only %d times of 20,000", refused)
	}
}

func TestALifeCoversEveryBatchOfAHostThatFlushesAndFewOfAThiefs(t *testing.T) {
	uncoveredInAMinute := func(every time.Duration) (count int) {
		var life Life
		for now := time.Duration(0); now < time.Minute; now += every {
			if !life.CoversBatch(now) {
				count++
			}
		}
		return count
	}
	if count := uncoveredInAMinute(4 * time.Millisecond); count != 0 {
		t.Errorf("a host that flushes for every commit pays for %d batches", count)
	}
	if count := uncoveredInAMinute(100 * time.Microsecond); count < 580_000 {
		t.Errorf("a thief pays for only %d of 600,000 batches", count)
	}
}
