package budget

import "time"

// A usualCommit is how long commits wait on this disk when nothing holds them up. Only the committer uses it.
//
// On a disk whose syncs take 30 ms every commit is slow, and holding repair back would gain nothing. So
// a commit is judged against the best second that the disk has had. That is forgotten only slowly,
// or the very work that is being paced could make its own delay seem usual.
type usualCommit struct {
	best time.Duration // the lowest mean of a second; zero until one has passed

	since   time.Duration // when the present second began
	waited  time.Duration
	commits int
}

// judge takes a commit's wait, and returns it on the scale of a quick disk, on which slowCommit is slow.
func (u *usualCommit) judge(now, waited time.Duration) time.Duration {
	if u.commits == 0 {
		u.since = now
	}
	u.commits++
	u.waited += waited
	if now-u.since >= time.Second {
		mean := u.waited / time.Duration(u.commits)
		if u.best > 0 {
			mean = min(mean, u.best+u.best/secondsToForgetBest)
		}
		*u = usualCommit{best: max(mean, time.Millisecond)}
	}
	slow := min(max(time.Duration(slowTimesUsual*float64(u.best)), slowCommit), alwaysSlowCommit)
	return time.Duration(float64(waited) * float64(slowCommit) / float64(slow))
}
