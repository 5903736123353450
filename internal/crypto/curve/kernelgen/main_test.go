package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestCommittedKernelsAreTheCheckedOnes(t *testing.T) {
	expected, err := generateSource(maxTermCount)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := os.ReadFile(filepath.Join("..", outputPath)); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s differs from the generator's output (read error: %v); run go generate", outputPath, err)
	}
}

func TestRangeAnalysisRejectsLargerOperands(t *testing.T) {
	if _, err := generateSource(maxTermCount + 1); err == nil {
		t.Errorf("operands of %d terms are accepted", maxTermCount+1)
	}
	if len(buildCanonicalization(8).violations) == 0 {
		t.Error("canonicalization accepts an operand below −8p")
	}
}

func TestRangeAnalysisRejectsSubnormalValues(t *testing.T) {
	p := newProgram()
	tiny := p.scaleEstimate(p.estimateInteger(p.emitConstant(1)), 1, 512)
	p.accumulateEstimate(tiny, tiny, estimate{})
	if len(p.violations) != 1 {
		t.Errorf("got violations %v, expected one for 2^-1024", p.violations)
	}
}
