package sdk

import "slices"

// homeward returns a session with a better node than that of s, or nil. That is the node which the cluster
// suggests, since the process's neighbours use it, or else the link's home.
func (l *link) homeward(s *session, glance func(search) *session) *session {
	switch node := l.suggestion(s); node {
	case "":
	case s.addr, l.home:
		l.settle(node)
	default:
		next := glance(search{addrs: []string{node}, picky: true})
		if next == nil {
			break
		}
		// Where only one region is running, its node must not get all the clients.
		if next.reply.Clients <= s.clients.Load()*3/2 {
			l.settle(node)
			return next
		}
		next.stop()
		s.suggested.Store(nil)
	}
	if s.addr == l.home {
		return nil
	}
	return glance(search{addrs: []string{l.home}, picky: true})
}

// suggestion returns the node that s was told of, if the link may follow that, or else "".
func (l *link) suggestion(s *session) string {
	if node := s.suggested.Load(); node != nil && !l.settled && slices.Contains(l.addrs, *node) {
		return *node
	}
	return ""
}

// settle makes a node the link's home for good, so that no change of the topology moves a whole fleet at once.
func (l *link) settle(node string) {
	if i := slices.Index(l.others, node); i >= 0 {
		l.home, l.others[i] = node, l.home
	}
	l.settled = true
}
