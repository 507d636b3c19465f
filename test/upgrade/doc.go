// Package upgrade tests that what earlier releases have stored opens, whole, in this one.
//
// Its Go tests read archives that those releases wrote. upgrade.py, which 'make upgrade'
// runs, builds such a release and also upgrades a cluster node by node under load.
package upgrade
