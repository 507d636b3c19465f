package badrelay

// The ways in which a relay can be hostile.
const (
	Mixed     = "mixed"      // one of the others for each connection, by chance
	Drop      = "drop"       // it swallows requests, and keeps the link alive
	Delay     = "delay"      // it holds requests back
	Seven     = "seven"      // it delivers to exactly seven servers, the liars among them
	Forge     = "forge"      // it answers with receipts, words and refusals that no honest server gave
	HideRekey = "hide-rekey" // it shows hosts no newer cluster file
	Repack    = "repack"     // it offers batches in parcels that no honest relay would pack
	Replay    = "replay"     // it starves three servers, and replays false shares to them
)

// Hows lists them, with the default first.
var Hows = []string{Mixed, Drop, Delay, Seven, Forge, HideRekey, Repack, Replay}
