package index

const (
	recentKeys = 1 << 12
	// untidyKeys may be collected before their repeats are taken out.
	untidyKeys = 1 << 20
	// pairsInABucket are read for each key of a search.
	pairsInABucket = 512
	// refusalsNamed is how many patterns one error names.
	refusalsNamed = 10
)
