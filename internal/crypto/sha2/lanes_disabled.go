//go:build !goexperiment.simd || !amd64 || go1.28

package sha2

type lanes struct{}

func (*hasher) eraseTemporaries() {}

func (*hasher) sum256InLanes([][32]byte, AppendInput) bool { return false }

func (*hasher) sum512InLanes(int, AppendInput, UseDigest) bool { return false }
