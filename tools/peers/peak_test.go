package main

import "testing"

func TestTheSearchEndsJustBelowWhatASystemHolds(t *testing.T) {
	for _, most := range []int{0, 130, 999, 1000, 5432, mostHosts} {
		found, err := highest(1000, func(hosts int) (bool, error) { return hosts <= most, nil })
		if err != nil || found > most || found+found/closeEnoughOneIn < most {
			t.Errorf("a system holds %d hosts, and the search finds %d: %v", most, found, err)
		}
	}
}
