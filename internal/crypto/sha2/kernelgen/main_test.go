package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestCommittedKernelsAreTheGeneratedOnes(t *testing.T) {
	if !bytes.Equal(assert.RequireValue(os.ReadFile(filepath.Join("..", outputPath))), assert.RequireValue(generateSource())) {
		t.Errorf("%s differs from the generator's output; run go generate", outputPath)
	}
}
