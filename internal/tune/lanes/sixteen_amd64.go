package lanes

const (
	width = 16
	// A step of all lanes takes as long as so many blocks do in pairs. It is about five on AMD's Zen 5, and twice that on Zen 4.
	blocksForStep = 7
)

// sumInSixteens hashes short messages of about equal lengths together. Those that have too few such others are treated as long.
func (h *Hasher) sumInSixteens() {
	waiting := h.longestFirst()
	for len(waiting) > 0 {
		some := waiting[:min(width, len(waiting))]
		var blocks [width]uint32
		var inAll uint32
		for i := range some {
			blocks[i] = some[i].blocks
			inAll += some[i].blocks
		}
		most := blocks[0]
		if inAll < blocksForStep*most {
			h.treatAsLong(some[:1])
			waiting = waiting[1:]
			continue
		}
		waiting = waiting[len(some):]
		if len(some) == width {
			sumSixteen(&h.room[0], (*[width]shortMessage)(some), &blocks, int(most))
		} else {
			h.sumFewer(some, &blocks)
		}
	}
	clear(h.sorted[:len(h.short)])
}

// sumFewer fills the idle lanes with copies of the first message.
func (h *Hasher) sumFewer(some []shortMessage, blocks *[width]uint32) {
	var all [width]shortMessage
	for i := copy(all[:], some); i < width; i++ {
		all[i] = some[0]
		blocks[i] = blocks[0]
	}
	sumSixteen(&h.room[0], &all, blocks, int(blocks[0]))
}

// longestFirst returns the short messages in that order. Unless they are so already, it sorts them by counting.
func (h *Hasher) longestFirst() []shortMessage {
	isSorted := true
	for i := 1; i < len(h.short) && isSorted; i++ {
		isSorted = h.short[i].blocks <= h.short[i-1].blocks
	}
	if isSorted {
		return h.short
	}

	var ends [mostCopiedBlocks + 1]int // of the run of each length
	for _, m := range h.short {
		ends[m.blocks]++
	}
	for blocks := mostCopiedBlocks - 1; blocks > 0; blocks-- {
		ends[blocks] += ends[blocks+1]
	}
	for _, m := range h.short {
		ends[m.blocks]--
		h.sorted[ends[m.blocks]] = m
	}
	return h.sorted[:len(h.short)]
}
