package placement

// Place sorts the processes into a few kinds. The owner of a pair follows from its two places.
func (p *Plan) Place(process string) int {
	if p.Hubs[process] {
		return p.Shards + p.Home(process)
	}
	return p.Home(process)
}
