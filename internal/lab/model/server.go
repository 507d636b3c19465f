package model

// A phase says whether a server is a fault, and how far it has got with its probation.
type phase uint8

const (
	sound        phase = iota
	liar               // until it is given an empty disk
	inFirstWait        // what its old disk has said may still count
	comparing          // that has expired
	inSecondWait       // what it has said while it was refilled may still count
)

// A server is the state of one. The zero value is sound, and has nothing.
type server struct {
	phase         phase
	votes, stored records

	// What it would not say now, and may still count.
	oldEchoes records
	oldWord   bool // that it has stored the host's record

	// hasSigned says that the host may have its receipt. No time and no loss of a disk takes that back.
	hasSigned bool
	// hasStolenKey says that the key with which it has lied is not retired yet.
	hasStolenKey bool
	// hasRetiredKey says that such a key was retired, and still counts in replays. The rules allow none.
	hasRetiredKey bool

	// These are only for Model.SlowLists. The last two are about the list that it has given to the reader.
	isReader     bool
	deniedVotes  records // of which the list had neither a vote nor a share
	deniedShares records
}

// has returns what it has as a vote or as a record.
func (s server) has() records { return s.votes | s.stored }

// echoes returns the records that an honest server would echo now.
func (m *Model) echoes(s server) (echoed records) {
	for _, record := range m.eachRecord() {
		if s.has().hasAny(record) && (m.mayVote(s, record) || !m.keeps(CopiesAreJudgedAgain)) {
			echoed |= record
		}
	}
	return echoed
}

func (m *Model) mayVote(s server, record records) bool {
	return !s.has().hasAny(rivalsOf(record)) || !m.keeps(OneVote)
}

// saysStored reports whether an honest server would now say what others take to mean that it has stored the host's record.
func (m *Model) saysStored(s server) bool {
	switch {
	case !m.keeps(AgreeBeforeReceipt):
		return m.echoes(s).hasAny(hosts)
	case !m.keeps(ReceiptsAreForNames):
		return s.stored != 0 // the thief's record is the host's with a spoiled signature
	}
	return s.stored.hasAny(hosts)
}

// isCountedAsStoring reports whether a peer may take what a server says, or has said, for that word.
func (m *Model) isCountedAsStoring(s server) bool {
	return m.saysStored(s) || s.oldWord || m.carriers.stored[s.stored].hasAny(hosts)
}

// provenAgreed returns those of some stored records that show that their rivals can never be agreed.
func (m *Model) provenAgreed(stored records) records {
	if m.Upgraded && m.keeps(UnmarkedRecordsEndNoRival) {
		return stored &^ hosts
	}
	return stored
}

// needsVote reports whether a refill has to copy a vote, or rule it out.
func (m *Model) needsVote(s server, record records) bool {
	return !s.has().hasAny(record) && !m.provenAgreed(s.stored).hasAny(rivalsOf(record))
}

// withDisk returns a server whose disk has changed. What it may have said before goes on counting.
func (m *Model) withDisk(s server, votes, stored records) server {
	echoed, saidStored := s.oldEchoes|m.echoes(s), s.oldWord || m.saysStored(s)
	if s.phase == liar {
		echoed, saidStored = m.allRecords(), true
		s.hasStolenKey = true
	}
	s.votes, s.stored = votes, stored
	s.oldEchoes = echoed &^ m.echoes(s)
	s.oldWord = saidStored && !m.saysStored(s)
	return s
}

func (m *Model) withVote(s server, record records) server {
	return m.withDisk(s, s.votes|record, s.stored)
}

func (m *Model) withoutVote(s server, record records) server {
	return m.withDisk(s, s.votes&^record, s.stored)
}

// withRecord returns a server that has stored a record, and has ended the votes that this settles.
func (m *Model) withRecord(s server, record records) server {
	ended := record
	if m.provenAgreed(record) != 0 {
		ended |= rivalsOf(record)
	}
	return m.withDisk(s, s.votes&^ended, s.stored|record)
}

// afterWait returns a server once the time has passed for which anything that it has said counts.
func (m *Model) afterWait(s server) server {
	if m.keeps(EchoesExpire) {
		s.oldEchoes = m.carriers.renewed[s.oldEchoes]
	}
	if !m.keeps(OnlyCurrentKeysVouch) {
		s.hasRetiredKey = s.hasRetiredKey || s.hasStolenKey
	}
	if m.keeps(StolenKeysAreRetired) {
		s.hasStolenKey = false
	}
	if m.keeps(StoredWordsExpire) {
		s.oldWord = s.oldWord && m.carriers.renewed[hosts].hasAny(hosts)
	}
	if m.keeps(ListsExpire) {
		s.deniedVotes, s.deniedShares = 0, 0
	}
	return s
}

func (s server) in(p phase) server {
	s.phase = p
	return s
}

// rank gives each state of a server a number of its own, by which servers are sorted.
func (s server) rank() uint64 {
	var rank uint64
	for _, set := range [...]records{records(s.phase), s.votes, s.stored, s.oldEchoes, s.deniedVotes, s.deniedShares} {
		rank = rank<<8 | uint64(set)
	}
	for _, flag := range [...]bool{s.oldWord, s.hasSigned, s.hasStolenKey, s.hasRetiredKey, s.isReader} {
		rank <<= 1
		if flag {
			rank++
		}
	}
	return rank
}
