package budget

import "container/heap"

// A resource is something that a connection holds until it gives it back.
type resource int

const (
	connections resource = iota
	memory
	resources // their number
)

// amounts has one number for each resource.
type amounts [resources]int64

// A pool is accounts that compete for the same connections and memory.
type pool struct {
	held     amounts
	rankings [resources]*ranking
}

func newPool() pool {
	return pool{rankings: [resources]*ranking{{by: connections}, {by: memory}}}
}

// change adds to what an account holds. An account is ranked for as long as it has
// a connection.
func (p *pool) change(a *Account, by amounts) {
	wasRanked := a.held[connections] > 0
	for r := range resources {
		a.held[r] += by[r]
		p.held[r] += by[r]
	}
	isRanked := a.held[connections] > 0
	for r, ranking := range p.rankings {
		switch {
		case wasRanked && isRanked:
			heap.Fix(ranking, a.rank[r])
		case wasRanked:
			heap.Remove(ranking, a.rank[r])
		case isRanked:
			heap.Push(ranking, a)
		}
	}
}

// greediest returns the account that holds most of a resource for its weight.
// The pool must not be empty.
func (p *pool) greediest(r resource) *Account { return p.rankings[r].accounts[0] }

// greed is what the account would hold for its weight, if it had so much more.
func (a *Account) greed(r resource, more int64) float64 {
	if a.pool == &a.budget.silent {
		return float64(max(a.held[connections], fewSilent)) // these hold nothing but their price
	}
	return float64(a.held[r]+more) / float64(a.weight())
}

// A ranking is a heap of accounts, with the greediest on top. Among equals that is the one
// with the oldest connection, so a newcomer has the most time.
type ranking struct {
	by       resource
	accounts []*Account
}

func (r *ranking) Len() int { return len(r.accounts) }

func (r *ranking) Less(i, j int) bool {
	a, b := r.accounts[i], r.accounts[j]
	greedOfA, greedOfB := a.greed(r.by, 0), b.greed(r.by, 0)
	if greedOfA != greedOfB {
		return greedOfA > greedOfB
	}
	return a.oldest().number < b.oldest().number
}

// oldest returns the connection that is next in line for eviction. The account must have one.
func (a *Account) oldest() *Connection { return a.connections.Front().Value.(*Connection) }

func (r *ranking) Swap(i, j int) {
	r.accounts[i], r.accounts[j] = r.accounts[j], r.accounts[i]
	r.accounts[i].rank[r.by] = i
	r.accounts[j].rank[r.by] = j
}

func (r *ranking) Push(account any) {
	a := account.(*Account)
	a.rank[r.by] = len(r.accounts)
	r.accounts = append(r.accounts, a)
}

func (r *ranking) Pop() any {
	last := len(r.accounts) - 1
	a := r.accounts[last]
	r.accounts[last] = nil
	r.accounts = r.accounts[:last]
	return a
}
