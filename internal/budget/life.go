package budget

import (
	"math"
	"time"
)

// A Life is the account of one life of a host. It pays for the first copy of each of
// its own records, and for nothing else, so nobody can run up its bill. Its user
// keeps it under a lock. The zero Life has written nothing.
type Life struct {
	// carrier is the key that last brought one of its records. The life adds to the
	// processor time and the weight of that key, and of no other.
	carrier *Account

	// What it has used of its allowance: with live writes, and with backfill too.
	live, all bucket
	// The live batches that it has brought lately.
	batches bucket

	// The bytes that it has brought since a commit, and that commit's number.
	brought      int64
	broughtSince uint64

	// Bytes that it has put on the disk, of which the older ones count for less. What
	// was refilled from the peers counts in refilled, in place of space.
	space, refilled, backlog float64
	faded                    time.Duration
	// The small records that it has stored lately, as far as they were a trickle.
	trickle bucket

	backfillSecond int64 // plus one, so that zero is none
	backfillBytes  float64
}

// An Allowance is how fast a life may write.
type Allowance struct{ PerSecond, Burst int64 }

// A Room is how much is left of something on the disk.
type Room struct{ Left, Size int64 }

// A Disk says what a server's disk can still take.
type Disk struct {
	Space   Room // until it is full
	Backlog Room // until too many logs wait to be rewritten
}

// CarriedBy notes that a caller has brought one of the life's records.
func (l *Life) CarriedBy(account *Account) {
	if l.carrier == account {
		return
	}
	b := account.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if before := l.carrier; before != nil {
		before.lives.Add(-1)
		before.pool.change(before, amounts{}) // to rank it by its new weight
	}
	l.carrier = account
	account.lives.Add(1)
	account.pool.change(account, amounts{})
}

// IsCarried reports whether any caller has brought one of the life's records.
func (l *Life) IsCarried() bool { return l.carrier != nil }

// Draw takes bytes from the life's allowance, and reports whether there were any left.
// The last record may overdraw it, so that none is too large ever to be taken.
//
// Backfill is not paced by the host's allowance as live writes are: after an outage
// it comes all at once. So it has a burst of its own, and cannot use up the one that
// live writes count on. The rate is for both together.
func (l *Life) Draw(now time.Duration, allowance Allowance, bytes int64, backfill bool) bool {
	rate := float64(allowance.PerSecond)
	l.live.drain(now, rate)
	l.all.drain(now, rate)
	liveBurst := float64(allowance.Burst) + allowanceSlack*rate
	backfillBurst := float64(allowance.Burst)

	if backfill {
		if l.all.used >= backfillBurst {
			return false
		}
	} else {
		if l.live.used >= liveBurst || l.all.used >= liveBurst+backfillBurst {
			return false
		}
		l.live.used += float64(bytes)
	}
	l.all.used += float64(bytes)
	return true
}

// IsAtItsAllowance reports whether the life has nearly spent its burst. An emitter slows
// itself from about then on, so a server that waited to refuse it would never notice.
func (l *Life) IsAtItsAllowance(now time.Duration, allowance Allowance) bool {
	l.all.drain(now, float64(allowance.PerSecond))
	nearlyAll := allowance.Burst - min(allowance.Burst/2, burstNearlySpent)
	return l.all.used > float64(nearlyAll)
}

// Brings counts bytes that the life brings for a commit, and reports whether it has brought
// only a few since the last one. Those never wait. For any more it needs Account.MakeWay.
func (l *Life) Brings(lastCommit uint64, bytes int64) (isQuiet bool) {
	if l.broughtSince != lastCommit {
		l.broughtSince = lastCommit
		l.brought = 0
	}
	if l.brought+bytes > smallQueue {
		return false
	}
	l.brought += bytes
	return true
}

// CoversBatch counts one more live batch, and reports whether the life pays for the
// processor time that it takes. If not, the key that brought it has to.
//
// An allowance is in bytes, but a server's work goes by the batch. A thief who spends
// his burst on the smallest batches has millions of them, and could take all the
// processors for minutes.
func (l *Life) CoversBatch(now time.Duration) bool {
	l.batches.drain(now, coveredBatchesPerSecond)
	if l.batches.used+1 > coveredBatchesAtOnce {
		return false
	}
	l.batches.used++
	return true
}

// TakeBackfillTurn reports whether the life may bring so many more bytes of backfill
// now, and counts them if so.
func (l *Life) TakeBackfillTurn(p *Pacer, now time.Duration, bytes int64) bool {
	second := int64(now/time.Second) + 1
	firstTime := second > l.backfillSecond
	if firstTime {
		l.backfillSecond = second
		l.backfillBytes = 0
	}
	if l.backfillBytes >= p.backfillShare(now, firstTime) {
		return false
	}
	l.backfillBytes += float64(bytes)
	return true
}

// Stored notes that a record of the life takes so many bytes on the disk, whether
// its host brought it or repair did.
func (l *Life) Stored(now time.Duration, bytes int64) {
	l.fade(now)
	l.space += float64(bytes)
	l.backlog += float64(bytes)
	if l.isTrickle(now, bytes) {
		l.trickle.used += float64(bytes)
	}
}

// isTrickle reports whether a record is within the little that a life may put into the
// part of the backlog that floods must leave free.
func (l *Life) isTrickle(now time.Duration, bytes int64) bool {
	l.trickle.drain(now, tricklePerSecond)
	return l.trickle.used+float64(bytes) <= trickleAtOnce
}

// CountAsRefill says that some bytes that have just been stored are no new writing: the
// peers held them already when this server came back.
func (l *Life) CountAsRefill(bytes int64) {
	l.space -= float64(bytes)
	l.refilled += float64(bytes)
}

// SpaceTaken is what a life has lately put on the disk. That fades only in days, so it has to outlast a restart.
type SpaceTaken struct{ Written, Refilled int64 }

// SpaceTaken returns that as of now.
func (l *Life) SpaceTaken(now time.Duration) SpaceTaken {
	l.fade(now)
	return SpaceTaken{Written: int64(max(l.space, 0)), Refilled: int64(l.refilled)}
}

// Recall adds what the life had taken in an earlier run of the server.
func (l *Life) Recall(now time.Duration, taken SpaceTaken) {
	l.fade(now)
	l.space += float64(taken.Written)
	l.refilled += float64(taken.Refilled)
}

func (l *Life) fade(now time.Duration) {
	elapsed := now - l.faded
	if elapsed < time.Second {
		return
	}
	l.faded = now
	l.space *= math.Exp2(-float64(elapsed) / float64(spaceHalfLife))
	l.refilled *= math.Exp2(-float64(elapsed) / float64(spaceHalfLife))
	l.backlog *= math.Exp2(-float64(elapsed) / float64(backlogHalfLife))
}

// IsHeldBack reports whether the life must leave what remains of the disk to others.
func (l *Life) IsHeldBack(now time.Duration, disk Disk) bool {
	l.fade(now)
	return hadItsShare(l.space, disk.Space, spaceIsShortAt) || hadItsShare(l.backlog, forFloods(disk.Backlog), backlogIsShortAt)
}

// IsRecordHeldBack is IsHeldBack for a record that the life's host offers, and that takes
// so many bytes on the disk. A trickle of small ones may use the whole backlog, and a
// larger record of a quiet life may use half of what is kept for trickles.
func (l *Life) IsRecordHeldBack(now time.Duration, disk Disk, bytes int64) bool {
	l.fade(now)
	backlog := forFloods(disk.Backlog)
	written := l.backlog
	if l.isTrickle(now, bytes) {
		// Nothing is kept behind the trickles, so this one counts as written. It then leaves room for a smaller one.
		backlog = disk.Backlog
		written += float64(bytes)
	} else if l.backlog <= quietBacklog {
		backlog = forQuietLives(disk.Backlog)
	}
	return hadItsShare(l.space, disk.Space, spaceIsShortAt) || hadItsShare(written, backlog, backlogIsShortAt)
}

// forQuietLives returns the backlog of logs without half of the part that is kept for trickles.
//
// Any number of stolen lives can be quiet and then all write at once. That still leaves room for trickles.
func forQuietLives(backlog Room) Room {
	kept := backlog.Size / keptForTrickles / 2
	return Room{Left: backlog.Left - kept, Size: backlog.Size - kept}
}

// forFloods returns the backlog of logs without the part that is kept for trickles.
//
// Many floods each write little, and so stop only when little is left. That would be too little for the
// small records of a host that has lately written a few large ones.
func forFloods(backlog Room) Room {
	kept := backlog.Size / keptForTrickles
	return Room{Left: backlog.Left - kept, Size: backlog.Size - kept}
}

// IsRefillHeldBack is IsHeldBack for a refill.
//
// A refill brings back in minutes what a life has written in months, and a disk that held
// it before has room for it. So it may go on until the disk is all but full. It stops there,
// because it may also be a flood that only larger disks have taken.
func (l *Life) IsRefillHeldBack(now time.Duration, disk Disk) bool {
	l.fade(now)
	return hadItsShare(l.refilled, disk.Space, refillIsShortAt) || hadItsShare(l.backlog, forFloods(disk.Backlog), backlogIsShortAt)
}

// IsShort reports whether so little space is left that lives may be held back.
func (d Disk) IsShort() bool { return d.Space.Left < d.Space.Size/spaceIsShortAt }

// hadItsShare reports whether room is short, and a life has lately written more than
// half of what is left.
//
// The less is left, the lower that bar, so the lives that write most meet it first.
// Any number of them stop with room to spare: for each of the others there is still
// twice what the last to be stopped had written. And since what a life has written
// fades, one that is held back is slowed, and not silenced.
func hadItsShare(written float64, room Room, shortAt int64) bool {
	isShort := room.Left < room.Size/shortAt
	return isShort && written > float64(room.Left)/2
}
