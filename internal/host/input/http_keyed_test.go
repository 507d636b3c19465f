package input

import (
	"encoding/binary"
	"testing"
)

// Promise 79.
func TestEachKindOfConfirmedKeyHasItsOwnBound(t *testing.T) {
	k := keyedRequests{byID: map[requestID]*keyedRequest{}, changed: map[requestID]bool{}}
	var count uint32
	confirm := func(requests int, mayBeMissed bool) (first *keyedRequest) {
		for range requests {
			request := new(keyedRequest)
			count++
			binary.BigEndian.PutUint32(request.id.digest[:], count)
			k.byID[request.id] = request
			k.unconfirmed.add(request)
			k.confirm(request, mayBeMissed)
			if first == nil {
				first = request
			}
		}
		return first
	}
	read, missed := confirm(mostKeys, false), confirm(mostKeys, true)
	if k.byID[read.id] == nil || k.byID[missed.id] == nil {
		t.Error("a key is forgotten before its kind has reached the bound")
	}
	confirm(2*mostKeys, false)
	if k.byID[missed.id] == nil || len(k.byID) != 2*mostKeys {
		t.Errorf("%d keys are kept, and the oldest doubtful one is %v", len(k.byID), k.byID[missed.id])
	}

	var loaded keyedRequest
	err := loaded.readPosition(progress{turn: 7 | mayBeMissedBit}.appendPosition(nil, true))
	if err != nil || !loaded.mayBeMissed || loaded.turn != 7 {
		t.Errorf("its position reads as %+v: %v", loaded, err)
	}
}
