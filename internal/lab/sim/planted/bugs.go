package planted

import "slices"

// Bugs lists them all. An edit keeps every name in use that the old text used, or
// the product would not compile: hence "false &&" where a line could have been deleted.
var Bugs = slices.Concat(inTheEmitter, aboutRelays, inTheIntake, inAgreement, inParcels, aboutRegistrars, aboutThePast, inTheStore, inExpiry, inClusterFiles, inCatchingUp, inTheRebuild)

var inTheEmitter = []Bug{
	{"four-receipts", "an emitter takes four receipts for a save", []Edit{{
		`t.receipts.Len() >= disperse.Quorum`,
		`t.receipts.Len() >= disperse.Needed`}}},
	{"six-receipts", "an emitter takes six receipts for a save", []Edit{{
		`t.receipts.Len() >= disperse.Quorum`,
		`t.receipts.Len() >= disperse.Quorum-1`}}},
	{"no-probation", "a server with a new disk is whole while its peers may still count its old echoes", []Edit{{
		`LapsedAt: now + length - secondWait, secondWait: secondWait}`,
		`LapsedAt: now, secondWait: 0 * secondWait}`}}},
	{"spool-not-synced", "an emitter sends what its spool has not synced", []Edit{{
		`a.prewriteAhead(len(group)) return a.file.Sync()`,
		`a.prewriteAhead(len(group)); return nil`}}},
	{"key-not-erased", "a used checkpoint key stays on the host's disk", []Edit{{
		`err := keys.SaveAndKeep(e.config.FS, h.identity.Dir)`,
		`err := error(nil)`}}},
	{"ticket-key-kept", "a host keeps the ticket keys of the batch that it has just signed", []Edit{{
		`s.Tickets[i].Advance(b.Index + 1)`,
		`s.Tickets[i].Advance(b.Index)`}}},
	{"sent-before-erased", "an epoch is sent before its checkpoint key is gone from the disk", []Edit{{
		`return epoch <= erasedThrough`,
		`return true`}}},
	{"no-backpressure", "an emitter accepts entries beyond its buffer", []Edit{{
		`if usedBefore < r.contended {`,
		`if true {`}}},
	{"believes-any-rival", "a liar's bare claim of a rival stops a host", []Edit{{
		`if isCopy {`,
		`if true || isCopy {`}}},
	{"entry-in-the-clear", "a batch's entries are not encrypted", []Edit{{
		`s.BatchKey.Seal(nonce, nonce, s.body[nonceSize:], bound)`,
		`_ = bound`}, {
		`plaintext, err := key.Open(plaintext[:0], ciphertext[:nonceSize], ciphertext[nonceSize:], h.appendBound(o.bound[:0]))`,
		`plaintext, err, _ := append(plaintext[:0], ciphertext[nonceSize:len(ciphertext)-gcmTagSize]...), error(nil), key`}}},
}

var aboutRelays = []Bug{
	{"relay-believed", "a host takes a relay's receipts without checking them", []Edit{{
		`return ok && counts(cluster, &r.Commit, root)`,
		`return true || ok && counts(cluster, &r.Commit, root)`}}},
	{"rekeying-hidden", "a host counts receipts that name a re-keying which it has not been shown", []Edit{{
		`return commit.KeysAreKnownTo(cluster) && commit.Verify(`,
		`return commit.Verify(`}}},
}

var inTheIntake = []Bug{
	{"receipt-before-sync", "a server signs while its commit is still being written", []Edit{{
		`if err := c.writeAndSync(ctx, &g.records); err != nil {`,
		`c.signer.signAndAnswer(g.answers, 0, 0); c.markDurable(g.number); if err := c.writeAndSync(ctx, &g.records); err != nil {`}, {
		`c.signer.signAndAnswer(g.answers, load, pacer.KeptDelay(now, g.backfillBytes))`,
		`_, _ = load, pacer`}}},
	{"second-writer-wins", "a server takes a second checkpoint for one epoch", []Edit{{
		`if inTheWay != nil { return Outcome{}, inTheWay, nil }`,
		`if inTheWay != nil && offer.Record.Checkpoint == nil { return Outcome{}, inTheWay, nil }`}}},
	{"numbers-overrun", "a server takes a batch that runs into a later epoch's numbers", []Edit{{
		`return rivalIn(after, record), nil`,
		`_ = after; return nil, nil`}}},
	{"ticket-not-checked", "a server takes a share with a wrong ticket", []Edit{{
		`if !isGood || !r.offered.Share.Within(r.binding.firstSeq) {`,
		`if _ = isGood; !r.offered.Share.Within(r.binding.firstSeq) {`}}},
	{"key-share-not-checked", "a server takes a key share that does not match its commitment", []Edit{{
		`if err != nil || !c.IsKeyShare(server, (*disperse.Secret)(share)) {`,
		`if err != nil {`}}},
	{"old-keys-forgotten", "a server that was re-keyed tries only its newest key", []Edit{{
		`range slices.Backward(s.config.Identity.Keys) {`,
		`range slices.Backward(s.config.Identity.Keys[len(s.config.Identity.Keys)-1:]) {`}}},
	{"any-grant-will-do", "a grant for one host opens the key shares of all", []Edit{{
		`return c.grant.Covers(host)`,
		`return true`}}},
}

// withoutRatchet gives all indexes of an epoch one ticket key, at hosts and servers alike.
var withoutRatchet = []Edit{{
	`r.descend(0, *s, index)`,
	`r.descend(0, *s, 0)`}, {
	`if index <= r.index { return }`,
	`if true { return }`}}

var aboutThePast = []Bug{
	{"past-has-tickets", "a thief can make tickets for the positions that the host has signed", withoutRatchet},
	{"repeat-with-another-signature", "a server that holds an unsigned copy gives a receipt for the true batch", []Edit{{
		`== 1 && e.fingerprints.isSignedLike(record) {`,
		`== 1 && e.fingerprints.has(index, record.Fingerprint) {`}}},
}

var inTheStore = []Bug{
	{"log-not-synced", "a commit is written and never synced", []Edit{{
		`began := time.Now() err = w.out.Sync()`,
		`began := time.Now()`}}},
	{"log-name-not-synced", "a new log's name is not synced", []Edit{{
		`err = s.fs.SyncDir(filepath.Join(s.dir, logDir))`,
		`_ = filepath.Join(s.dir, logDir)`}}},
	{"segment-name-not-synced", "a log is removed before its segment's name is synced", []Edit{{
		`err == nil { err = s.fs.SyncDir(filepath.Join(s.dir, segmentDir)) } } if err == nil { err = s.enter(f, old)`,
		"err == nil { _ = filepath.Join(s.dir, segmentDir) } }\nif err == nil { err = s.enter(f, old)"}}},
}

var inExpiry = []Bug{
	{"cut-takes-the-young", "servers consent to a cut of all that they hold, whatever the date", []Edit{{
		`date: date.UnixMicro(), now: now.UnixMicro(),`,
		`date: max(date.UnixMicro(), now.UnixMicro()), now: now.UnixMicro(),`}}},
	{"cut-passes-missing-numbers", "servers consent to a cut at a thief's epoch, far above the host's", []Edit{{
		`if held.Epochs.First != w.next || !follows {`,
		`if false && !follows {`}}},
	{"cut-ignores-holds", "data under a legal hold expires", []Edit{{
		`if hold.Covers(stream.Host) { w.holds = append(w.holds, hold)`,
		`if false { w.holds = append(w.holds, hold)`}}},
	{"cut-not-synced", "a server deletes before it has synced the cut", []Edit{{
		`err := s.writeCuts(all)`,
		`err := s.writeCuts(all[:0])`}}},
	{"cut-not-spread", "a server that was wiped does not take the cuts from its peers", []Edit{{
		`judge(some, k.TakeCuts(from, some))`,
		`judge(some, k.TakeCuts(from, nil))`}}},
	{"cut-not-verified", "a rebuild believes a cut that a liar has forged", []Edit{{
		`if err := cut.Verify(s.cluster); err != nil { return err } s.highest`,
		"s.highest"}}},
	{"cut-is-a-gap", "a rebuild takes no notice of a cut", []Edit{{
		`if cut.FirstKept() <= max(l.lastEpoch, l.cut.FirstKept()) {`,
		`if true {`}}},
}

var inClusterFiles = []Bug{
	{"any-higher-version", "a server takes a cluster file that does not name its own", []Edit{{
		`c.Version > old.Version && c.Includes(old.Digest())`,
		`c.Version > old.Version`}}},
	{"restart-takes-given-file", "a server that starts goes by the given cluster file, whatever it had", []Edit{{
		`return Known{Own: inForce}.With(given)`,
		`return fresh.With(inForce)`}}},
	{"join-names-one-branch", "a join does not name the restored authority's own branch", []Edit{{
		`next.Replaces = ancestry(ours, theirs)`,
		`next.Replaces = ancestry(theirs)`}}},
}

var inCatchingUp = []Bug{
	{"ready-with-holes", "a server says that it is ready as soon as it has heard its peers", []Edit{{
		`case !t.hasWitnesses || len(t.owed) > 0:`,
		`case !t.hasWitnesses:`}}},
	{"two-witnesses", "a server makes do with the word of two peers", []Edit{{
		`const Witnesses = disperse.Quorum - 1`,
		`const Witnesses = disperse.Quorum - 5`}}},
	{"loss-not-noticed", "a running server goes on believing in a file that it has lost", []Edit{{
		`func (h *holder) Losses() uint64 { return h.server.store.Losses() }`,
		`func (h *holder) Losses() uint64 { return 0 }`}}},
	{"repair-drops-a-batch", "repair leaves out every seventh batch", []Edit{{
		`run := e.leadingRun(shares) shares = shares[len(run):]`,
		`run := shares[:1]; shares = shares[1:]; if run[0].Index%7 == 0 { continue }`}}},
}

var inTheRebuild = []Bug{
	{"headers-not-checked", "a rebuild takes a header that the host has not signed", []Edit{{
		`if c.SignedUnder(br.Checkpoint, br.Hash) { c.branch = br`,
		`if true { c.branch = br`}}},
	{"crash-not-reported", "a rebuild takes an epoch without a close for one that was closed", []Edit{{
		`crashed: p.end == chain.More && !p.isAtStart(),`,
		`crashed: false,`}}},
	{"gap-not-reported", "a rebuild passes over missing entries in silence", []Edit{{
		`l.reportMissing(missing, proven)`,
		`_ = missing`}}},
	{"unsaved-is-a-gap", "a rebuild calls a batch lost that is still on its way", []Edit{{
		`return at.Compare(saved) <= 0`,
		`return true`}}},
	{"gap-is-unsaved", "a rebuild takes a saved batch that is lost for one that is still on its way", []Edit{{
		`return at.Compare(saved) <= 0`,
		`return false`}, {
		`isSaved := s.savedWith.Compare(l.savedByNow) <= 0`,
		`isSaved := false`}}},
	{"window-ends-early", "a window of time ends before the entries of its last microsecond", []Edit{{
		`if time > e.window.Until {`,
		`if time >= e.window.Until {`}}},
	{"window-begins-late", "a window by number leaves out its first entry", []Edit{{
		`byNumber := w.From <= e.Seq`,
		`byNumber := w.From < e.Seq`}}},
	{"evidence-overstates", "evidence is verified as if all servers had been heard", []Edit{{
		`report, err := v.fold.Finish(v.heard)`,
		`report, err := v.fold.Finish(10)`}}},
	{"silence-is-a-gap", "a rebuild calls missing what silent servers may have", []Edit{{
		`case !h.turnout.ProvesAbsence(): return proof.Awaited`,
		`case h.turnout.Ready < 4: return proof.Awaited`}, {
		`if !quorum.HeardEnough(l.heard) {`,
		`if l.heard < disperse.Needed {`}}},
}
