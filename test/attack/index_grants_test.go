package attack

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/investigate/search/index"
	"github.com/shardwitness/shardwitness/internal/investigate/search/match"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Promise 34. The holder of the grant reads the files with a program of his own.
func TestAnIndexTellsAGrantNothingOfOtherHosts(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		h := s.beginHistory(t, time.Hour+10*time.Minute)
		web, x := h.newComputer(t, "web"), h.newIndexer(t)
		web.log(t, "stdin", "mallory")
		h.leapTo(t, h.hour(1).Add(6*time.Minute))
		v := s.newInvestigator(t)
		defer v.Close()
		x.index(t, v, h.first)

		dir := filepath.Join(t.TempDir(), "outsider")
		id, request, err := identity.CreateOn(s.office.Disk(), dir, identity.Investigator, "outsider")
		check(t, err)
		grant := &trust.Grant{Holder: "outsider", Link: request.Link, Hosts: []string{"db", x.name}, NotAfter: time.Now().Add(time.Hour).Truncate(time.Second)}
		check(t, grant.Sign(s.Cluster, s.Authority))
		check(t, id.Install(identity.EncodeGrant(grant)))
		outsider, err := rebuild.ConnectOn(s.office, s.file, dir)
		check(t, err)
		defer outsider.Close()
		query, err := index.NewQuery(match.Options{Patterns: []string{"mallory"}, WholeWords: true})
		check(t, err)

		var book index.Book
		report, err := outsider.Rebuild(t.Context(), rebuild.Request{Host: x.name}, book.Take)
		check(t, err)
		var told []string
		for _, ticket := range book.Tickets(report) {
			stored, err := x.disk.Open(filepath.Join(indexDir, ticket.File), durable.Read)
			check(t, err)
			defer stored.Close()
			file, err := index.Open(stored, ticket.Lock)
			check(t, err)
			leads, err := query.Leads(file)
			check(t, err)
			for i, cell := range file.Cells {
				if len(leads[i]) > 0 {
					told = append(told, cell.Host)
				}
			}
		}
		knownbug.Expect(t, "a ticket opens the words of all hosts in its file", func(t testing.TB) {
			if len(told) > 0 {
				t.Errorf("a grant for %q learns that %q have sealed a word", grant.Hosts, told)
			}
		})
	})
}
