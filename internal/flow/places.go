package flow

// Places bound how many goroutines are at work, and let them in by turns. It has an element for each that is.
type Places chan struct{}

// Enter waits for a place.
func (p Places) Enter() { p <- struct{}{} }

// Leave gives one back.
func (p Places) Leave() { <-p }

// StepAside gives the caller's place to others for as long as it waits for something. Otherwise a few
// that wait could keep all the rest from working. If p is nil, the caller has no place.
func (p Places) StepAside(wait func() error) error {
	if p != nil {
		p.Leave()
		defer p.Enter()
	}
	return wait()
}
