// Package quorum has the rules that go by counting servers: what is saved, and
// whom to believe.
//
// There are ten servers, and up to three of them may lie. Two numbers follow.
//
//   - Any four servers include an honest one. So what four say can be believed,
//     and three liars can never have anything believed (believe.go).
//   - Any seven servers include four honest ones, and four shares rebuild a batch.
//     So what seven have synced is saved, and the seven honest servers can save
//     it without the other three (saved.go).
package quorum
