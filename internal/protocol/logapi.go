package protocol

// Sizes that the public log API's server and client share.
const (
	// MaxHeadsPerRequest bounds the keys in one request for /heads.
	MaxHeadsPerRequest = 100
	// ChainPageSize is the number of entries in every page of /chain but the last.
	ChainPageSize = 1024
	// MaxChainStarts bounds the indexes in a response of /chain-starts.
	MaxChainStarts = 16
)
