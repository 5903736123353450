package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestCommittedKernelsAreTheCheckedOnes(t *testing.T) {
	files, err := generateFiles(maxTermCount)
	if err != nil || len(files) == 0 {
		t.Fatalf("generated %d files: %v", len(files), err)
	}
	for path, expected := range files {
		if actual, err := os.ReadFile(filepath.Join("..", path)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s differs from the generator's output (read error: %v); run go generate", path, err)
		}
	}
}

func TestRangeAnalysisRejectsLargerOperands(t *testing.T) {
	for _, testCase := range []struct {
		kernels      []kernel
		expectedName string
	}{
		{listAVX512Kernels(maxTermCount + 1), "multiplyLimbs"},
		{listAVX512Kernels(maxTermCount + 1), "squareLimbs"},
		{listAVX512Kernels(8), "canonicalizeLimbs"},
		{listAVX2Kernels(maxTermCount + 2), "multiplyLimbs"},
		{listAVX2Kernels(maxTermCount + 2), "squareLimbs"},
		{listAVX2Kernels(16), "canonicalizeLimbs"},
	} {
		index := slices.IndexFunc(testCase.kernels, func(k kernel) bool { return k.name == testCase.expectedName })
		if body := testCase.kernels[index].body; len(body.violations) == 0 {
			t.Errorf("%s%s accepts operands above its bound", testCase.expectedName, body.name)
		}
	}
}

func TestRangeAnalysisRejectsSubnormalValues(t *testing.T) {
	p := newProgram(avx512)
	tiny := p.scaleEstimate(p.estimateInteger(p.emitConstant(1)), 1, 512)
	p.accumulateEstimate(tiny, tiny, estimate{})
	if len(p.violations) != 1 {
		t.Errorf("got violations %v, expected one for 2^-1024", p.violations)
	}
}

// Each operation is at the limit of a rule with excess 0, and beyond it with excess 1.
func TestExactRulesRejectTheFirstValueBeyondTheirLimit(t *testing.T) {
	for name, emitOperation := range map[string]func(p *program, excess int64){
		"sum": func(p *program, excess int64) {
			p.addExactly(p.emitFloatConstant(1<<52, 0), p.emitFloatConstant(1<<52+excess, 0))
		},
		"product": func(p *program, excess int64) {
			p.multiplyExactly(p.emitFloatConstant(1<<26, 0), p.emitFloatConstant(1<<27+excess, 0))
		},
		"subnormal": func(p *program, excess int64) {
			p.multiplyExactly(p.emitFloatConstant(1, -511), p.emitFloatConstant(1, -511-int(excess)))
		},
		"split": func(p *program, excess int64) { p.splitFloat(p.emitFloatConstant(1<<51+excess, 0), 0) },
		"high part": func(p *program, excess int64) {
			p.accumulateProduct(&splitSum{highExponent: 40}, p.emitFloatConstant(1<<45, 0), p.emitFloatConstant(1<<46+excess, 0))
		},
		"low part": func(p *program, excess int64) {
			p.accumulateProduct(&splitSum{highExponent: 54 + int(excess)}, p.emitFloatConstant(1<<45, 0), p.emitFloatConstant(1<<45, 0))
		},
		"negative integer": func(p *program, excess int64) { p.convertToInteger(p.emitFloatConstant(8+excess, 3), 3, 8) },
		"fraction":         func(p *program, excess int64) { p.convertToInteger(p.emitFloatConstant(1, 3-int(excess)), 3, 8) },
		"mantissa":         func(p *program, excess int64) { p.convertToFloat(p.emitConstant(1<<52-1+excess), 0) },
	} {
		for excess := range int64(2) {
			p := newProgram(avx2)
			emitOperation(p, excess)
			if (len(p.violations) > 0) != (excess > 0) {
				t.Errorf("%s with excess %d has violations %v", name, excess, p.violations)
			}
		}
	}
}
