package badrelay

import (
	"math/rand/v2"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// delays has one that stays just short of a host's hedge, one well past it, and one that
// is long, but too short for the link to seem dead.
var delays = []time.Duration{90 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second}

// lies are what becomes of one host's requests, and of the answers.
type lies struct{ up, down lie }

// lies chooses them for a connection. The same arguments give the same choice.
func (f *Front) lies(how string, c *call) lies {
	var up, down lie
	random := rand.New(rand.NewPCG(f.config.Seed, c.number))
	if how == Mixed {
		how = oneOf(random, Drop, Delay, Seven, Forge, HideRekey, Repack, Replay)
	}
	switch how {
	case Drop:
		chance := oneOf(random, 0.02, 0.5, 1)
		up.replace = func(frame wire.Frame) []wire.Message { return drop(frame, chance, random) }
	case Delay:
		up.delay = oneOf(random, delays...)
	case Forge:
		forger := &forger{front: f, random: random}
		down.replace = forger.replace
	case HideRekey:
		altersKeys := random.IntN(2) == 0
		down.replace = func(frame wire.Frame) []wire.Message { return hide(frame, c.caller.File, altersKeys) }
	case Repack:
		repacker := &repacker{front: f, call: c, random: random, withholds: c.number%2 == 0}
		up.replace = repacker.replace
	case Replay:
		up.replace = c.replayer.noteRequest
		down.replace = c.replayer.noteAnswer
	}
	return lies{up, down}
}

// drop swallows every urgent batch, since that may be the alarm, and other requests by chance.
// Pings go through, so that the link seems sound.
func drop(frame wire.Frame, chance float64, random *rand.Rand) []wire.Message {
	var batch wire.RelayBatch
	isUrgent := frame.Kind == wire.KindRelayBatch && frame.Decode(&batch) == nil && batch.Priority == wire.Urgent
	isRequest := frame.Kind == wire.KindRelayBatch || frame.Kind == wire.KindHedge || frame.Kind == wire.KindResend || frame.Kind == wire.KindRelayAskHeld
	if isUrgent || isRequest && random.Float64() < chance {
		return nil
	}
	return []wire.Message{frame.Raw()}
}

// hide keeps every cluster file from a host, so that it would go on wrapping its secrets
// to keys that were replaced for being stolen (R30). Receipts name the file that has the
// new keys. If altersKeys is set, they are made to name the host's own instead.
func hide(frame wire.Frame, hostsFile trust.Digest, altersKeys bool) []wire.Message {
	var welcome wire.Welcome
	var saved wire.Saved
	switch {
	case frame.Kind == wire.KindClusterFile:
		return nil
	case frame.Kind == wire.KindWelcome && frame.Decode(&welcome) == nil:
		welcome.Cluster = nil
		return []wire.Message{&welcome}
	case frame.Kind == wire.KindSaved && altersKeys && frame.Decode(&saved) == nil:
		for i := range saved.Receipts {
			saved.Receipts[i].Keys = hostsFile
		}
		return []wire.Message{&saved}
	}
	return []wire.Message{frame.Raw()}
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
