package lanes

import "encoding/binary"

// This file deals messages to the sixteen lanes of AVX-512. A lane whose message has ended takes the next one.

const width = 16

// A wideState has each of the hash's eight words, for each lane.
type wideState [8][width]uint32

// leastLanes must be busy on average, for all sixteen together to be quicker than taking turns.
const leastLanes = 6

// isWorthWide is false if there are few messages, or if one is so long that it would go on alone.
func isWorthWide(messages []message) bool {
	if !hasWide || len(messages) < leastLanes {
		return false
	}
	total, longest := 0, 0
	for i := range messages {
		total += messages[i].blocks()
		longest = max(longest, messages[i].blocks())
	}
	return total >= leastLanes*longest
}

// A lane goes through one message after another.
type lane struct {
	message *message // nil while it has none
	rest    []byte   // the next blocks, as far as they lie together
	after   int      // where in the message those end
}

// idle is what a lane without a message hashes.
var idle [block]byte

func hashWide(waiting []message) {
	var state wideState
	var lanes [width]lane
	var blocks [width]*[block]byte
	unfinished := len(waiting)
	for {
		var fresh uint16
		for i := range lanes {
			l := &lanes[i]
			if len(l.rest) == 0 {
				if l.message != nil && l.after == l.message.end+len(l.message.middle) {
					state.putSum(i, l.message.sum)
					l.message = nil
					unfinished--
				}
				if l.message == nil && len(waiting) > 0 {
					l.message, l.after = &waiting[0], 0
					waiting = waiting[1:]
					fresh |= 1 << i
				}
				l.goOn()
			}
			blocks[i] = (*[block]byte)(l.rest)
			l.rest = l.rest[block:]
		}
		if unfinished == 0 {
			return
		}
		compress(&state, &blocks, fresh)
	}
}

func (l *lane) goOn() {
	l.rest = idle[:]
	if l.message != nil {
		l.rest = l.message.from(l.after)
		l.after += len(l.rest)
	}
}

func (s *wideState) putSum(lane int, sum *[32]byte) {
	for word := range s {
		binary.BigEndian.PutUint32(sum[4*word:], s[word][lane])
	}
}
