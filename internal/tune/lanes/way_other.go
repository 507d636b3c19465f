//go:build !amd64

package lanes

func bestWay() way { return inTurns }

func sumInPairs([]message) { panic("this processor cannot hash in pairs") }

func (*Hasher) sumEqualPairs() { panic("this processor cannot hash in pairs") }
