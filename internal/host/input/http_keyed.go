package input

import (
	"cmp"
	"encoding/base64"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// A request with a key is like a short file, and has a position of its own: the number of its entries
// that were handed over. That goes into one batch with each entry, so a kill keeps both or neither.
// Every try passes over so many entries. Each is therefore stored once, for as long as the position is kept.

// requestPrefix marks a request among a host's positions.
const requestPrefix = "request "

// mayBeMissedBit is kept in a position's turn, where it leaves the position readable for earlier releases.
const mayBeMissedBit = 1 << 63

// A keyedRequest is remembered also after it is confirmed, since the answer may not arrive.
type keyedRequest struct {
	id   requestID
	name string // of its position
	progress
	isConfirmed    bool
	mayBeMissed    bool // it is confirmed, and its 200 is not known to have been read
	isOfEarlierRun bool
	answer         *confirmation // its last 200, until that is concluded
}

// keyedRequests is guarded by requestBook.mu.
type keyedRequests struct {
	byID map[requestID]*keyedRequest
	// Each has its own bound, so no number of confirmed requests displaces one whose client is still trying, or may have
	// missed its answer. The latter get no note when they go, since a proxy may end every connection with a reset.
	confirmed, mayBeMissed, unconfirmed keyQueues
	// changed has those that have changed their queue or are forgotten, and whose positions do not say so yet.
	changed map[requestID]bool

	weaklyStored uint64 // the host's count of such entries, when their requests were last forgotten
}

// load returns the last turn of earlier runs.
func (k *keyedRequests) load(out *sink) (lastTurn uint64) {
	k.byID = map[requestID]*keyedRequest{}
	k.changed = map[requestID]bool{}
	host := (*batching.Host)(out.host) // emitter.Host.Position would seal a note after a change of spool
	const lengths, queues = 4, 3
	positionSize := len(requestID{}.positionName()) + len(progress{refused: 1}.appendPosition(nil, false)) + lengths
	host.ExpectPositions(int64(queues * mostKeys * positionSize))
	for _, name := range host.Sources() {
		id, isRequest := parseRequestName(name)
		if !isRequest {
			continue
		}
		request := &keyedRequest{id: id, name: name, isOfEarlierRun: true}
		request.last = emitter.Mark(host.LastOfEarlierRuns())
		if request.readPosition(host.Position(name)) == nil {
			k.byID[id] = request
		}
	}
	byTurn := func(a, b *keyedRequest) int { return cmp.Compare(a.turn, b.turn) }
	for _, request := range slices.SortedFunc(maps.Values(k.byID), byTurn) {
		k.queuesOf(request).add(request)
		lastTurn = request.turn
	}
	if host.HasStoredWeakly() {
		k.forgetUnconfirmed(out, anyRequest) // the last run has ended before it could forget those that are concerned
		k.clearWeakFlag(0, out)
	}
	return lastTurn
}

// forgetWeaklyStored forgets the requests whose entries this run has found to be weakly stored. The next run could not
// tell those from others, and would have to forget all.
func (k *keyedRequests) forgetWeaklyStored(out *sink) {
	host := (*batching.Host)(out.host)
	count := out.host.Stats().WeaklyStored
	if count == k.weaklyStored || !host.HasStoredWeakly() {
		return
	}
	k.forgetUnconfirmed(out, func(request *keyedRequest) bool {
		return host.IsAnyWeaklyStored(batching.Mark(request.first), batching.Mark(request.last))
	})
	k.clearWeakFlag(count, out)
}

// clearWeakFlag is for when the requests of so many weakly stored entries of this run are forgotten. If it fails, the flag stays.
func (k *keyedRequests) clearWeakFlag(count uint64, out *sink) {
	k.spoolChanges(out)
	if len(k.changed) == 0 && (*batching.Host)(out.host).ForgetWeaklyStored(count) {
		k.weaklyStored = count
	}
}

func (k *keyedRequests) begin(t *try, id requestID, out *sink) error {
	k.forgetWeaklyStored(out)
	request := k.byID[id]
	if request == nil {
		if k.unconfirmed.size >= mostKeys && !out.isSettled(k.unconfirmed.firstToGo().last) {
			return errBusy
		}
		if out.mayLackKeys {
			out.mayLackKeys = false
			out.warn("an earlier release kept no keys, so a request that it has taken is stored again if it is repeated")
			out.noteGap(0)
		}
		request = &keyedRequest{id: id, name: id.positionName()}
		delete(k.changed, id) // it may have been forgotten, and now its entries will move its position
	}
	t.keyed, t.progress, t.wasConfirmed = request, request.progress, request.isConfirmed
	return nil
}

func (k *keyedRequests) handedOver(t *try, out *sink) {
	request := t.keyed
	if request.progress == t.progress {
		return
	}
	request.progress = t.progress
	if k.byID[request.id] == nil {
		k.byID[request.id] = request
		k.unconfirmed.add(request)
	}
	// Clients that never come back must not shut a listener for good. So a saved request
	// gives way, and the stream says that it may come again.
	for k.unconfirmed.size > mostKeys && out.isSettled(k.unconfirmed.firstToGo().last) {
		out.warn("too many requests were never confirmed, so the oldest is stored again if it is repeated", "most", mostKeys)
		out.noteGap(0)
		k.forget(k.unconfirmed.firstToGo())
	}
	k.spoolChanges(out)
}

// concludeAnswer takes a request whose connection has shown what it can of its 200.
func (k *keyedRequests) concludeAnswer(request *keyedRequest) {
	isMissed := request.answer.isMissed.Load()
	request.answer = nil
	if k.byID[request.id] == request && request.isConfirmed {
		if request.mayBeMissed != isMissed {
			k.confirm(request, isMissed)
		}
		k.changed[request.id] = true
	}
}

func (k *keyedRequests) confirm(request *keyedRequest, mayBeMissed bool) {
	k.queuesOf(request).remove(request)
	request.isConfirmed, request.mayBeMissed = true, mayBeMissed
	queues := k.queuesOf(request)
	queues.add(request)
	for queues.size > mostKeys {
		k.forget(queues.firstToGo())
	}
}

func (k *keyedRequests) end(request *keyedRequest, how outcome, out *sink) {
	if k.byID[request.id] != request || request.isConfirmed {
		return
	}
	switch how {
	case expired:
		k.forgetUnconfirmed(out, func(other *keyedRequest) bool { return other == request })
	case confirmed:
		k.confirm(request, true)
	}
}

func (k *keyedRequests) forget(request *keyedRequest) {
	k.queuesOf(request).remove(request)
	delete(k.byID, request.id)
	k.changed[request.id] = true
}

// forgetExpired is for the end of a run. The next could not tell which requests this one has given up.
func (k *keyedRequests) forgetExpired(out *sink) {
	if out.hasMetExpiry() {
		k.forgetUnconfirmed(out, anyRequest)
	}
}

func anyRequest(*keyedRequest) bool { return true }

// forgetUnconfirmed is for requests whose entries may never be saved. Those may come back from a rebuild all the same.
func (k *keyedRequests) forgetUnconfirmed(out *sink, isConcerned func(*keyedRequest) bool) {
	before := len(k.byID)
	for _, request := range k.byID {
		if !request.isConfirmed && isConcerned(request) {
			k.forget(request)
		}
	}
	if len(k.byID) < before {
		out.warn("an unconfirmed request may have expired or be weakly stored, so it is stored again if it is repeated")
		out.noteGap(0)
	}
}

// spoolChanges is called only while a batch is on its way anyhow, since a position alone would cost one.
// If a kill comes first, the next run only remembers some requests for longer.
func (k *keyedRequests) spoolChanges(out *sink) {
	for id := range k.changed {
		var position []byte
		if request := k.byID[id]; request != nil {
			spooled := request.progress
			if request.mayBeMissed {
				spooled.turn |= mayBeMissedBit
			}
			position = spooled.appendPosition(nil, request.isConfirmed)
		}
		if out.host.SetPosition(id.positionName(), position) != nil {
			return
		}
		delete(k.changed, id)
	}
}

func (k *keyedRequests) queuesOf(request *keyedRequest) *keyQueues {
	switch {
	case request.mayBeMissed:
		return &k.mayBeMissed
	case request.isConfirmed:
		return &k.confirmed
	}
	return &k.unconfirmed
}

func (id requestID) positionName() string {
	return requestPrefix + base64.StdEncoding.EncodeToString(slices.Concat(id.route[:], id.digest[:]))
}

func parseRequestName(name string) (id requestID, isRequest bool) {
	text, isRequest := strings.CutPrefix(name, requestPrefix)
	raw, err := base64.StdEncoding.DecodeString(text)
	r := codec.NewReader(raw)
	r.Fill(id.route[:])
	r.Fill(id.digest[:])
	return id, isRequest && err == nil && r.Done() == nil
}

func (p progress) appendPosition(b []byte, isConfirmed bool) []byte {
	b = codec.U64(b, p.turn)
	b = codec.U32(b, uint32(p.entries))
	b = codec.Bool(b, p.refused > 0)
	b = codec.Bool(b, isConfirmed)
	if p.refused > 0 {
		b = codec.U32(b, uint32(p.refused))
	}
	return b
}

func (k *keyedRequest) readPosition(position []byte) error {
	r := codec.NewReader(position)
	turn := r.U64()
	k.entries = int(r.U32())
	hasRefused := r.Bool()
	k.isConfirmed = r.Bool()
	k.turn, k.mayBeMissed = turn&^mayBeMissedBit, k.isConfirmed && turn&mayBeMissedBit != 0
	if r.Len() > 0 {
		k.refused = int(r.U32())
	} else if hasRefused {
		k.refused = math.MaxInt32 // an earlier release has counted them all at once
	}
	return r.Done()
}

// keyQueues has the requests of each route, oldest first.
type keyQueues struct {
	byRoute map[routeID][]*keyedRequest
	size    int
}

func (q *keyQueues) add(request *keyedRequest) {
	if q.byRoute == nil {
		q.byRoute = map[routeID][]*keyedRequest{}
	}
	q.byRoute[request.id.route] = append(q.byRoute[request.id.route], request)
	q.size++
}

func (q *keyQueues) remove(request *keyedRequest) {
	route := request.id.route
	i := slices.Index(q.byRoute[route], request)
	q.byRoute[route] = slices.Delete(q.byRoute[route], i, i+1)
	if len(q.byRoute[route]) == 0 {
		delete(q.byRoute, route)
	}
	q.size--
}

// firstToGo returns the oldest request of the route that has the most, so that a flood displaces only its own.
func (q *keyQueues) firstToGo() *keyedRequest {
	var longest []*keyedRequest
	for _, queue := range q.byRoute {
		if len(queue) > len(longest) {
			longest = queue
		}
	}
	return longest[0]
}
