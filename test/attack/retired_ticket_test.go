package attack

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// rekey gives a server new keys and an empty disk, as the runbook does for one that was taken over.
func (s *site) rekey(t *testing.T, server int) {
	s.stop(servers(server))
	_, sign, err := ed25519.GenerateKey(nil)
	check(t, err)
	unwrap, err := ecdh.X25519().GenerateKey(rand.Reader)
	check(t, err)
	s.Servers[server].Keys = append(s.Servers[server].Keys, identity.Generation{Sign: sign, Unwrap: unwrap})
	s.amend(t, everyone.Without(server), func(c *trust.Cluster) {
		keys := trust.Generation{Since: c.Version, Sign: trust.PublicKey(sign), Unwrap: trust.Key(unwrap.PublicKey().Bytes())}
		c.Servers[server].Keys = append(c.Servers[server].Keys, keys)
	})
	s.wipe(t, server)
}

// R7. Nobody has the host's keys. A server was taken over, and has been cleaned while the host was off. Its old unwrap key
// still makes tickets for the host's last epoch, so the intruder has it vote for an unsigned batch with high numbers.
// Later three other servers lie. Their refusals and that one's make four, and must not stop the host.
func TestARetiredKeyAndThreeLiarsCannotStopAHost(t *testing.T) {
	const cleaned = 6
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, key := s.enroll(t, "honest")
		w := s.writer(t, dir)
		w.save(t, 1, 5)
		check(t, w.close(patient(t)))
		s.rekey(t, cleaned)
		s.waitGreen(t, everyone)

		epochs := s.checkpoints(t, cleaned, chain.Stream{Host: hostIn(dir).Host, Life: 1})
		last := epochs[len(epochs)-1]
		_, ticketSecret, err := last.Unwrap(cleaned, s.Servers[cleaned].Keys[0].Unwrap)
		check(t, err)
		junk := after(&part{checkpoint: last}, filler(disperse.Unit, 0), 1, nil)
		junk.batch.Index, junk.batch.FirstSeq = 100, 1_000_000
		junk.batch.Fingerprint = junk.batch.Sum()
		junk.batch.Tickets[cleaned] = junk.batch.Ticket(new(ticketSecret.Ratchet(junk.batch.Index)))
		s.host("carrier").push(t, servers(cleaned), junk)

		s.tell(accomplices, key, &hostile.Story{Receipts: (*hostile.Forger).FalseRival})
		s.writer(t, dir).save(t, 6, 10)
	})
}
