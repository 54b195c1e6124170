package pairs

// SetGeneration lets short stories outgrow a group's index. It returns a function that undoes that.
func SetGeneration(spells int) (undo func()) {
	old := generation
	generation = spells
	return func() { generation = old }
}

// SetMostLive lets a small crowd fill a group's room. It returns a function that undoes that.
func SetMostLive(pairs int) (undo func()) {
	old := mostLive
	mostLive = pairs
	return func() { mostLive = old }
}
