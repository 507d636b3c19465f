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
