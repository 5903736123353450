package protocol

// Sizes that the public log API's server and client share.
const (
	// MaxHeadsPerRequest bounds the keys in one request for /heads.
	MaxHeadsPerRequest = 100
	// ChainPageSize is the number of entries in every page of /chain but the last.
	ChainPageSize = 1024
	// MaxChainStarts bounds the indexes in a response of /chain-starts.
	MaxChainStarts = 16
	// MaxListedEntries bounds the indexes in one request for /entries, which fit its limit on headers.
	MaxListedEntries = 300
	// KeysPerHeadPage is the number of keys that every page of /derived-heads but the last covers.
	KeysPerHeadPage = 10_000
)

// HeadPage is the signed state in a response to GET /derived-heads.
type HeadPage struct {
	// KeyCount is the number of keys that the page covers, with or without a head.
	KeyCount int       `json:"key_count"`
	Heads    []KeyHead `json:"heads"`
}

// KeyHead is the last request of a key below some size.
type KeyHead struct {
	KeyID string `json:"key_id"`
	Index uint64 `json:"index"`
}
