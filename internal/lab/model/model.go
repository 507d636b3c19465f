// Package model searches every state of one contested place in a stream, to check the
// rules by which servers agree (R8, R9), sign (R41), do both by parcels (R46), repair (R15), take replays (R47), refill (R16) and stop being faults (R36).
// It shares no code with the servers, so it checks the rules and not their implementation.
//
// There are 3f+1 servers, of which f may be faults at one time. A fault is a server that has been
// taken over, or one that has lost its disk and is still on probation. Any sound server may be the next.
//
// Messages are not kept one by one. Whatever a server could say now, or has said and is not yet too
// old to count, may reach anybody at any time or never. A liar says everything to everybody. That
// covers loss, delay, partitions and selective echoes. A crash changes nothing that is synced, so it
// is a step only where a rule about syncing is taken out. A rollback is a lost disk and some steps.
//
// Every echo and every receipt is for places of a parcel, and every carrier is hostile. See parcel.go.
//
// The host may be frozen with its clocks for any time, so it counts receipts of any age.
//
// The model has no cuts, and no bound on votes. It has no rebuild either: a record opens only if
// an honest server serves it, so a rebuild is safe wherever honest servers have stored no rivals.
package model

import (
	"fmt"
	"strings"
)

// A Model says what is searched.
type Model struct {
	// Faults is how many servers may be faulty at one time: 1, 2 or 3, for 4, 7 or 10 servers.
	Faults int
	// Without is a rule that the servers do not keep. The zero value stands for none.
	Without Rule

	// ThreeRecords adds a record that is a rival of the thief's and not of the host's, as happens between epochs.
	ThreeRecords bool
	// Upgraded has one server begin with the host's record, unmarked and stored without agreement. It needs three records.
	Upgraded bool
	// NoThief means that the thief's record is never offered, and is only something that liars claim.
	NoThief bool
	// NoSaves leaves out receipts and the refill of shares. The search is then smaller, and only for rivals.
	NoSaves bool
	// SlowLists lets one server at a time read its peers' lists one by one. Otherwise each reads all at one instant.
	SlowLists bool

	carriers *carriers // during a search
}

func (m *Model) servers() int { return 3*m.Faults + 1 }

// These are seven, six and four when there are ten servers.
func (m *Model) quorum() int    { return 2*m.Faults + 1 }
func (m *Model) witnesses() int { return 2 * m.Faults }
func (m *Model) needed() int    { return m.Faults + 1 }

func (m *Model) keeps(rule Rule) bool { return m.Without != rule }

func (m Model) String() string {
	words := []string{fmt.Sprintf("%d servers", m.servers())}
	add := func(isSo bool, text string) {
		if isSo {
			words = append(words, text)
		}
	}
	add(m.ThreeRecords, "three records")
	add(m.Upgraded, "upgraded")
	add(m.NoThief, "no thief")
	add(m.NoSaves, "no saves")
	add(m.SlowLists, "slow lists")
	add(m.Without != allKept, "without "+ruleNames[m.Without])
	return strings.Join(words, ", ")
}

// A Rule is a part of the protocol that can be taken out, to show that it is needed.
type Rule uint8

// The rules. See ruleNames for what each says.
const (
	allKept Rule = iota

	SyncBeforeEcho
	SyncBeforeReceipt
	AgreeBeforeReceipt
	ReceiptsAreForNames

	SecureBeforeReceipt
	SevenHaveStored
	StolenKeysAreRetired

	OneVote
	SevenEchoes
	EchoesAreForNames
	VotesNeverExpire
	UnmarkedRecordsEndNoRival

	RootsAreComputed
	RootsFixPlaces
	BareItemsGetNoBit
	EachVoteHasItsBit
	EachRecordHasItsBit
	ItemsAreJudgedInTurn
	CopiesAreJudgedAgain
	OnlySecuredItemsAreSigned
	EchoesExpireApart

	FourServe
	FourServeOneSignature

	FourVouch
	VouchersAreForNames
	OnlyCurrentKeysVouch

	RefillVotes
	RefillRivalVotes
	RefillVotesForJunk
	VotesBeforeStretches
	OnlyAnswersDeny
	FourHaveACopiedVote

	StoredWordsExpire
	EchoesExpire
	ListsExpire
	FirstWait
	SecondWait

	ruleCount
)

var ruleNames = [ruleCount]string{
	SyncBeforeEcho:            "R8: a vote is synced before it is echoed",
	SyncBeforeReceipt:         "R8: a record is synced before it is said to be stored",
	AgreeBeforeReceipt:        "R8: a record is agreed before it is said to be stored",
	ReceiptsAreForNames:       "R11: a receipt covers the signature",
	SecureBeforeReceipt:       "R41: a record is secured before its receipt",
	SevenHaveStored:           "R41: that takes seven who have stored it",
	StolenKeysAreRetired:      "R41: a receipt stops counting when its key is retired",
	OneVote:                   "R9: no vote beside a rival",
	SevenEchoes:               "R9: it takes seven echoes",
	EchoesAreForNames:         "R9: an echo covers the signature",
	VotesNeverExpire:          "R9: no time ends a vote",
	UnmarkedRecordsEndNoRival: "R37: an unmarked record ends no vote but its own, and excuses none",
	RootsAreComputed:          "R46: a server computes the root itself",
	RootsFixPlaces:            "R46: the root fixes each name's place",
	BareItemsGetNoBit:         "R46: an item that is not carried is not echoed",
	EachVoteHasItsBit:         "R46: a refused item is not echoed with its parcel",
	EachRecordHasItsBit:       "R46: an item is not called stored with its parcel",
	ItemsAreJudgedInTurn:      "R46: an item meets the votes of its own parcel",
	CopiesAreJudgedAgain:      "R46: a vote is not echoed in a further parcel beside a rival",
	OnlySecuredItemsAreSigned: "R46: a signed tree has zeros for what is not secured",
	EchoesExpireApart:         "R46: a further echo of a root renews no earlier one",
	FourServe:                 "R15: four peers serve what is repaired",
	FourServeOneSignature:     "R15: they serve it with one signature",
	FourVouch:                 "R47: four servers have signed for what is replayed",
	VouchersAreForNames:       "R47: the server computes the name that they have signed for",
	OnlyCurrentKeysVouch:      "R47: a retired key vouches for nothing",
	RefillVotes:               "R16: a refill restores votes",
	RefillRivalVotes:          "R16: it does so even beside a rival vote",
	RefillVotesForJunk:        "R16: and for records that repair cannot bring",
	VotesBeforeStretches:      "R16: a vote that becomes a record is in one list or the other",
	OnlyAnswersDeny:           "R16: a peer that is not heard may have it",
	FourHaveACopiedVote:       "R16: four peers have a vote that is copied",
	StoredWordsExpire:         "R36: the word that a record is stored expires",
	EchoesExpire:              "R36: echoes expire",
	ListsExpire:               "R36: lists expire",
	FirstWait:                 "R36: the first wait",
	SecondWait:                "R36: the second wait",
}

// A Violation is something that must never happen.
type Violation string

// The violations.
const (
	None         Violation = ""
	RivalsStored Violation = "honest servers have stored rivals"
	SavedIsLost  Violation = "a saved record is on too few honest servers"
	HostBlocked  Violation = "liars alone have made an honest server vote against the host"
)

// records is a set of records, and often has just one.
type records uint8

const (
	hosts records = 1 << iota
	thiefs
	third // a rival of the thief's alone
)

var everyRecord = []records{hosts, thiefs, third}

func (m *Model) eachRecord() []records {
	if m.ThreeRecords {
		return everyRecord
	}
	return everyRecord[:2]
}

func (m *Model) allRecords() records {
	if m.ThreeRecords {
		return hosts | thiefs | third
	}
	return hosts | thiefs
}

func rivalsOf(record records) records {
	if record == thiefs {
		return hosts | third
	}
	return thiefs
}

func (r records) hasAny(of records) bool { return r&of != 0 }

func (r records) name() string {
	switch r {
	case hosts:
		return "the host's record"
	case thiefs:
		return "the thief's record"
	case third:
		return "the third record"
	}
	return ""
}
