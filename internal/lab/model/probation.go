package model

// serveProbation is R36.
func (t *turn) serveProbation(i int, me server) {
	switch me.phase {
	case inFirstWait:
		if t.keeps(FirstWait) {
			me = t.afterWait(me)
		}
		t.change(i, me.in(comparing), "ends its first wait", 0)
	case comparing:
		if t.SlowLists && !t.hasReader() {
			reader := me
			reader.isReader = true
			t.change(i, reader, "asks for lists", 0)
		}
		next := inSecondWait
		if !t.keeps(SecondWait) {
			next = sound
		}
		if t.hasAllShares(i, me) && t.hasAllVotes(i, me) {
			t.change(i, me.in(next), "has compared", 0)
		}
	case inSecondWait:
		t.change(i, t.afterWait(me).in(sound), "ends its probation", 0)
	}
}

func (t *turn) hasReader() bool { return t.count(func(s server) bool { return s.isReader }) > 0 }

// giveList has a server deny to the reader what it lacks just now. A liar has nothing, and so denies everything.
func (t *turn) giveList(i int, me server) {
	if !t.SlowLists || me.isReader || !t.hasReader() {
		return
	}
	me.deniedVotes |= t.allRecords() &^ me.has()
	me.deniedShares |= hosts &^ me.stored // only the host's record can be saved
	t.change(i, me, "gives its list", 0)
}

// hasAllShares is the comparison of R24: the server holds the host's record, or six peers deny that they do.
func (t *turn) hasAllShares(i int, me server) bool {
	if t.NoSaves || me.stored.hasAny(hosts) {
		return true
	}
	if me.isReader {
		return t.count(func(s server) bool { return s.deniedShares.hasAny(hosts) }) >= t.witnesses()
	}
	return t.countSaying(i, func(s server) bool { return !s.stored.hasAny(hosts) }) >= t.witnesses()
}

// hasAllVotes is the comparison of R16: six peers deny each vote that the server lacks.
func (t *turn) hasAllVotes(i int, me server) bool {
	enough := t.witnesses()
	if !t.keeps(OnlyAnswersDeny) {
		enough = t.Faults // it hears six, and fewer than four of those have the vote
	}
	for _, record := range t.eachRecord() {
		if t.needsVote(me, record) && t.looksFor(me, record) && t.denialsOfVote(i, me, record) < enough {
			return false
		}
	}
	return true
}

// looksFor is true of every vote, unless a rule is taken out.
func (t *turn) looksFor(me server, record records) bool {
	switch t.Without {
	case RefillVotes:
		return false
	case RefillRivalVotes:
		return me.votes == 0
	case RefillVotesForJunk:
		// The thief's record is no codeword, so repair excuses it. The server asks only about votes that are listed.
		return record != thiefs || t.count(func(s server) bool { return s.votes.hasAny(record) }) > 0
	}
	return true
}

func (t *turn) denialsOfVote(i int, me server, record records) int {
	if me.isReader {
		return t.count(func(s server) bool { return s.deniedVotes.hasAny(record) })
	}
	if !t.keeps(VotesBeforeStretches) {
		withoutVote := t.countSaying(i, func(s server) bool { return !s.votes.hasAny(record) })
		withoutRecord := t.countSaying(i, func(s server) bool { return !s.stored.hasAny(record) })
		return min(withoutVote, withoutRecord)
	}
	return t.countSaying(i, func(s server) bool { return !s.has().hasAny(record) })
}
