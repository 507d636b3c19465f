package model

// A world is one state of the model.
type world struct {
	servers [10]server
	agreed  records // what any honest server has ever stored
	isSaved bool    // the host has counted seven receipts for its record, or an honest server has secured it
}

// nobody is the number of a server that does not exist.
const nobody = -1

// A step is something that can happen next.
type step struct {
	server int
	does   string
	record records // that it is about, if any
}

// A turn finds all the steps that lead on from one world.
type turn struct {
	*Model
	from  world
	yield func(step, world)
}

// count returns for how many servers something is true.
func (t *turn) count(isTrue func(server) bool) (count int) {
	for _, s := range t.from.servers[:t.servers()] {
		if isTrue(s) {
			count++
		}
	}
	return count
}

// countSaying returns how many peers of a server could tell it something: the liars, and those for which it is true.
func (t *turn) countSaying(asker int, isTrue func(server) bool) (count int) {
	for i, s := range t.from.servers[:t.servers()] {
		if i != asker && (s.phase == liar || isTrue(s)) {
			count++
		}
	}
	return count
}

// change is a step in which one server gets a new state.
func (t *turn) change(i int, to server, does string, record records) {
	next := t.from
	next.servers[i] = to
	next.agreed |= to.stored

	hasStoppedReading := t.from.servers[i].isReader && to.phase != comparing
	if hasStoppedReading {
		for j := range next.servers {
			s := &next.servers[j]
			s.isReader, s.deniedVotes, s.deniedShares = false, 0, 0
		}
	}
	t.yield(step{server: i, does: does, record: record}, next)
}

func (t *turn) takeAllSteps() {
	t.hostCounts()
	for i, me := range t.from.servers[:t.servers()] {
		if i > 0 && me == t.from.servers[i-1] {
			continue // servers are alike, so its steps lead nowhere new
		}
		t.fail(i, me)
		t.giveList(i, me)
		if me.phase == liar {
			continue
		}
		t.serveProbation(i, me)
		t.sign(i, me)
		t.breakParcel(i, me)
		for _, record := range t.eachRecord() {
			t.breakSyncs(i, me, record)
			t.copyVote(i, me, record)
			if t.exists(record) && !me.stored.hasAny(record) {
				t.vote(i, me, record)
				t.store(i, me, record)
				t.repair(i, me, record)
				t.replay(i, me, record)
			}
		}
	}
}

// exists reports whether anybody can offer or serve a record that passes the checks.
func (t *turn) exists(record records) bool { return record == hosts || !t.NoThief }

// sign is R41. One honest server's count is taken for a save, which is more than the host needs.
func (t *turn) sign(i int, me server) {
	if t.from.isSaved || t.NoSaves || !t.saysStored(me) {
		return
	}
	if !t.keeps(SecureBeforeReceipt) {
		me.hasSigned = true
		t.change(i, me, "signs for", hosts)
		return
	}
	enough := t.witnesses()
	if !t.keeps(SevenHaveStored) {
		enough--
	}
	if t.countSaying(i, t.isCountedAsStoring) >= enough {
		next := t.from
		next.isSaved = true
		t.yield(step{server: i, does: "has its peers' words, and signs for", record: hosts}, next)
	}
}

// hostCounts is R11.
func (t *turn) hostCounts() {
	if t.from.isSaved || t.NoSaves {
		return
	}
	receipts := t.countSaying(nobody, func(s server) bool { return s.hasSigned || s.hasStolenKey })
	if receipts >= t.quorum() {
		next := t.from
		next.isSaved = true
		t.yield(step{server: nobody, does: "the host counts seven receipts for", record: hosts}, next)
	}
}

// fail makes a server a fault, or one of another kind.
func (t *turn) fail(i int, me server) {
	faults := t.count(func(s server) bool { return s.phase != sound })
	if me.phase == sound && faults == t.Faults {
		return
	}
	t.change(i, server{phase: liar, hasSigned: me.hasSigned, hasRetiredKey: me.hasRetiredKey, deniedVotes: me.deniedVotes, deniedShares: me.deniedShares}, "is taken over", 0)
	t.change(i, t.withDisk(me, 0, 0).in(inFirstWait), "gets an empty disk", 0)
}

// vote is R9.
func (t *turn) vote(i int, me server, record records) {
	if !me.votes.hasAny(record) && t.mayVote(me, record) {
		t.change(i, t.withVote(me, record), "votes for", record)
	}
}

// store is R8. A server that has counted its echoes may take any time to store the record, whatever happens meanwhile.
func (t *turn) store(i int, me server, record records) {
	if t.from.agreed.hasAny(record) && !t.isUnmarked(record) {
		t.change(i, t.withRecord(me, record), "stores, however late,", record)
	}
	if !me.votes.hasAny(record) {
		return
	}
	alike, enough := record, t.quorum()
	if !t.keeps(EchoesAreForNames) {
		alike = t.allRecords() // the thief's record is the host's with a spoiled signature
	}
	if !t.keeps(SevenEchoes) {
		enough--
	}
	echoes := t.countSaying(nobody, func(s server) bool { return t.carriers.voted[t.echoes(s)|s.oldEchoes].hasAny(alike) })
	if echoes >= enough {
		t.change(i, t.withRecord(me, record), "has its echoes, and stores", record)
	}
}

func (t *turn) isUnmarked(record records) bool { return t.Upgraded && record == hosts }

// repair is R15, and also the word of four peers in R9.
func (t *turn) repair(i int, me server, record records) {
	serving := t.countSaying(i, func(s server) bool { return s.stored.hasAny(record) })
	if !t.keeps(FourServeOneSignature) && serving > 0 {
		serving = t.countSaying(i, func(s server) bool { return s.stored != 0 })
	}
	if !t.keeps(FourServe) {
		serving++
	}
	if serving >= t.needed() {
		t.change(i, t.withRecord(me, record), "repairs", record)
	}
}

// replay is R47. Relays keep every receipt for ever. So once any honest server has stored a record, each may have signed
// for it. That step is in store already. Until then only stolen keys sign, and this has the steps that they would add.
func (t *turn) replay(i int, me server, record records) {
	canForge := func(s server) bool { return s.phase == liar || s.hasStolenKey || s.hasRetiredKey }
	signers := t.count(canForge)
	if !t.keeps(FourVouch) {
		signers++
	}
	if !t.keeps(VouchersAreForNames) && t.from.agreed != 0 {
		signers = t.servers() // the relay shows the receipts of another record
	}
	if signers >= t.needed() && !t.isUnmarked(record) {
		t.change(i, t.withRecord(me, record), "is replayed", record)
	}
}

// copyVote is R16. Any start is taken for a loss, so a sound server copies votes too.
func (t *turn) copyVote(i int, me server, record records) {
	isRefilling := me.phase == comparing || me.phase == sound
	if !isRefilling || !t.needsVote(me, record) {
		return
	}
	enough := t.needed()
	if !t.keeps(FourHaveACopiedVote) && me.phase == comparing {
		enough = 1
	}
	if t.countSaying(i, func(s server) bool { return s.has().hasAny(record) }) >= enough {
		t.change(i, t.withVote(me, record), "copies a vote for", record)
	}
}

// breakSyncs has the steps in which a server that is no fault loses something. Its rules allow none.
func (t *turn) breakSyncs(i int, me server, record records) {
	if !t.keeps(SyncBeforeReceipt) && me.stored.hasAny(record) {
		t.change(i, t.withDisk(me, me.votes|record, me.stored&^record), "crashes, and has only its vote for", record)
	}
	if !t.keeps(SyncBeforeEcho) && me.votes.hasAny(record) {
		t.change(i, t.withoutVote(me, record), "crashes, and forgets its vote for", record)
	}
	if !t.keeps(VotesNeverExpire) && me.votes.hasAny(record) {
		t.change(i, t.afterWait(t.withoutVote(me, record)), "drops its old vote for", record)
	}
}

// breakParcel has the steps in which a server treats the items of a parcel as one. Its rules allow none.
func (t *turn) breakParcel(i int, me server) {
	if !t.keeps(ItemsAreJudgedInTurn) && me.has() == 0 {
		voter := t.withVote(me, hosts|thiefs)
		voter.oldEchoes |= hosts | thiefs
		t.change(i, voter, "votes for two rivals in one parcel, and echoes both", 0)
	}
	if t.carriers.signed.hasAny(hosts) && !me.hasSigned {
		me.hasSigned = true
		t.change(i, me, "signs for a whole parcel, and so for", hosts)
	}
}
