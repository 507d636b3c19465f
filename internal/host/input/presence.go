package input

// lastingSender counts a client that is meant to stay connected, as a syslog daemon is over
// RELP, until the result is called. From then on, a time without any is sealed (R38).
func (s *sink) lastingSender() (left func()) {
	left = s.input.SenderCame()
	s.input.NeedSender()
	return left
}
