package budget

import "testing"

func TestMemoryForSortingLogsCostsNoHostItsRoomAndStaysWithinTheLimit(t *testing.T) {
	fleet := Divide(Limits{OpenFiles: 1 << 18, Memory: FleetMemory})
	ample := Divide(Limits{OpenFiles: 1 << 18, Memory: AmpleMemory})
	if fleet.LogsAtOnce != 1 || ample.LogsAtOnce < 2 || !ample.RetainsLogs || ample.Hosts() < fleet.Hosts() {
		t.Errorf("with %d bytes: %+v\nwith %d: %+v", FleetMemory, fleet, AmpleMemory, ample)
	}
	logs := int64(2*ample.LogsAtOnce+1) * (ample.Log + ample.Log/8)
	if ample.Heap+logs > AmpleMemory {
		t.Errorf("the heap has %d bytes, and the logs %d", ample.Heap, logs)
	}
}

func TestThePartsOfTheHeapFitIntoItAtEveryLimit(t *testing.T) {
	for limit := int64(MinMemory); limit <= 64<<30; limit += 32 << 20 {
		s := Divide(Limits{OpenFiles: 1 << 18, Memory: limit})
		connections := s.peers[memory] + s.relays[memory] + s.callers[memory]
		parts := s.Queued + s.Ledger + s.Waiting + s.Echoes + s.Cache + connections + int64(s.Repair*repairMemory)
		if parts > s.Heap || s.Repair < 1.0/16 {
			t.Fatalf("at %d MiB, the parts have %d of the heap's %d, and repair has %.2f of what it can use", limit>>20, parts>>20, s.Heap>>20, s.Repair)
		}
	}
}
