// Package input feeds an emitter from the places that logs come from, with one
// small adapter for each. An adapter finds where entries begin and end and keeps
// their bytes. What it can neither hand over nor push back, it counts as refused.
// When its source is cut, lost or unreadable, it has a note of that sealed (R25).
// README.md has the exact rules.
package input
