package authority

import (
	"errors"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Joining shows what a file that joins two branches would be.
type Joining struct {
	Ours, Theirs, Joined *trust.Cluster
}

// TakeIn makes the current cluster file include one that this authority signed and has
// forgotten, as after a restore from an old backup (R34). It returns the file that is
// current afterwards.
//
// If one of the two includes the other, that one is kept and nothing is signed. Otherwise
// TakeIn signs a file that joins them, unless confirm returns an error. serversHave is as
// in trust.Join.
func (a *Authority) TakeIn(file []byte, serversHave trust.ShortDigest, confirm func(Joining) error) (result *trust.Cluster, err error) {
	err = a.locked(func(ours *trust.Cluster) error {
		result, err = a.takeIn(ours, file, serversHave, confirm)
		if err != nil {
			return err
		}
		return a.changeStanding(func(s *standing) { s.NeedsJoin = false })
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (a *Authority) takeIn(ours *trust.Cluster, file []byte, serversHave trust.ShortDigest, confirm func(Joining) error) (*trust.Cluster, error) {
	theirs, err := trust.Known{Own: ours}.Parse(file)
	if errors.Is(err, trust.ErrNotNewer) {
		return ours, nil
	}
	if err != nil {
		return nil, err
	}
	if theirs.Supersedes(ours) {
		return theirs, a.writeCluster(theirs, trust.MaxClusterSize)
	}

	joined, err := trust.Join(ours, theirs, serversHave)
	if err != nil {
		return nil, err
	}
	if err := confirm(Joining{Ours: ours, Theirs: theirs, Joined: joined}); err != nil {
		return nil, err
	}
	if err := joined.Sign(a.key); err != nil {
		return nil, err
	}
	return joined, a.writeCluster(joined, trust.MaxClusterSize)
}
