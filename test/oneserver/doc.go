// Package oneserver measures one real server process under a whole fleet's
// shares, which one machine cannot give to ten.
package oneserver
