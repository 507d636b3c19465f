package sim

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// Each of these faults sets up one case that the drawn ones hardly ever bring about.
const (
	falseRivalFault      = "false-rival"
	hiddenRekeyingFault  = "hidden-re-key"
	islandFault          = "island"
	lossWithoutRoomFault = "loss-without-room"
	farEpochsFault       = "far-epochs"
)

// Any aimedEvery seeds in a row have each of those faults once.
const aimedEvery = 40

var aimedFaults = map[uint64]string{
	11: farEpochsFault,
	13: falseRivalFault,
	18: hiddenRekeyingFault,
	20: islandFault,
	28: lossWithoutRoomFault,
}

// accuserLie is that of a server which tells each host, before each receipt, that it has a copy.
const accuserLie = "accuser"

// strikeAimed comes before all other faults, so that none of them spoils the case.
// The far epochs need an outage, and so are left to plantEpochs.
func (w *world) strikeAimed() {
	f := &fault{world: w, kind: w.plan.aimedFault, lasts: writingTime}
	strike := map[string]func(){
		falseRivalFault:      f.accuseHosts,
		hiddenRekeyingFault:  f.rekey, // all relays hide it: see foundRelays
		islandFault:          f.restartOnAnIsland,
		lossWithoutRoomFault: f.loseSharesWithoutRoom,
	}[f.kind]
	if strike != nil {
		w.sleep(writingTime)
		strike()
	}
}

func (f *fault) accuseHosts() {
	f.withNode(f.canAffordToLose, func(n *node) {
		f.announce("%s is taken over, and shows each host its own records as rivals", n.name)
		n.kill()
		n.setLie(accuserLie)
		n.start()
		f.sleep(2 * writingTime)
	})
}

// restartOnAnIsland has a server start where it hears only two peers, which have missed the same saves.
func (f *fault) restartOnAnIsland() {
	island := shuffled(f.dice, f.nodes)[:disperse.Servers-disperse.Quorum]
	var routes []route
	for _, other := range f.computers {
		if slices.ContainsFunc(island, func(n *node) bool { return n.computer == other }) {
			continue
		}
		for _, n := range island {
			routes = append(routes, route{n.computer, other}, route{other, n.computer})
		}
	}
	n := island[0]
	f.announce("%s and two others are cut off together, and it restarts there", n.name)
	defer f.network.block(routes)()
	f.sleep(writingTime)
	n.kill()
	n.start()
	f.sleep(noticeTime)
}

// loseSharesWithoutRoom keeps repair from making a loss good before the server must have noticed it (R24).
func (f *fault) loseSharesWithoutRoom() {
	f.withNode(f.canAffordToLose, func(n *node) {
		f.announce("%s loses its logs and segments while it runs, and has no room for new ones", n.name)
		n.noteLoss()
		for _, file := range slices.Concat(filesUnder(n.disk, dataDir+"/store/log"), filesUnder(n.disk, dataDir+"/store/segments")) {
			n.disk.Remove(file) // which fails if the server has just removed it too
			n.disk.SyncDir(filepath.Dir(file))
		}
		n.setCapacity(1)
		n.diskWasFull = true
		f.sleep(noticeTime + time.Second)
		n.setCapacity(roomyDisk)
	})
}
