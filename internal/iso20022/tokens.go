package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"github.com/purlane/custody/internal/platform/parallel"
)

const (
	// blockSize is the number of bytes that one goroutine tokenizes.
	blockSize = 64 << 10
	// maxTokenSize bounds the memory for a text, a tag or a comment without end.
	maxTokenSize = 1 << 20
)

// tokenReader is an xml.TokenReader that tokenizes on all cores, because encoding/xml on one core
// takes longer than signing. It cuts the text before a "<". That starts a token unless it is in a
// comment, a CDATA section or a processing instruction. The block before such a cut then fails,
// and is tokenized again together with the next one.
type tokenReader struct {
	input io.Reader
	tasks *parallel.Ordered[tokenBlock]
	// uncutText follows the last cut, and uncutLine is the line on which it starts.
	uncutText []byte
	uncutLine int
	// readErr follows the last block.
	readErr error

	failedBlock *tokenBlock
	readyBlocks []tokenBlock
	// line is that on which the last returned token ends.
	line int
}

type locatedToken struct {
	token xml.Token
	line  int
}

type tokenBlock struct {
	text      []byte
	firstLine int
	isLast    bool
	tokens    []locatedToken
	// err follows the tokens.
	err error
}

func newTokenReader(input io.Reader) *tokenReader {
	r := &tokenReader{input: input, uncutLine: 1}
	r.tasks = parallel.NewOrdered(r.addBlock)
	return r
}

// Token implements xml.TokenReader.
func (r *tokenReader) Token() (xml.Token, error) {
	for {
		switch {
		case len(r.readyBlocks) > 0 && len(r.readyBlocks[0].tokens) > 0:
			block := &r.readyBlocks[0]
			next := block.tokens[0]
			block.tokens, r.line = block.tokens[1:], next.line
			return next.token, nil
		case len(r.readyBlocks) > 0 && r.readyBlocks[0].err != nil:
			return nil, r.readyBlocks[0].err
		case len(r.readyBlocks) > 0:
			r.readyBlocks = r.readyBlocks[1:]
		case r.readErr != nil:
			return nil, r.readErr
		default:
			r.startBlock()
		}
	}
}

// startBlock reads up to the next cut. At the end of the input it waits for all blocks.
func (r *tokenReader) startBlock() {
	text := bytes.NewBuffer(append(make([]byte, 0, len(r.uncutText)+blockSize+bytes.MinRead), r.uncutText...))
	_, r.readErr = io.CopyN(text, r.input, blockSize)
	block := tokenBlock{text: text.Bytes(), firstLine: r.uncutLine, isLast: r.readErr != nil}
	if !block.isLast {
		cut := max(0, bytes.LastIndexByte(block.text, '<'))
		block.text, r.uncutText = block.text[:cut:cut], block.text[cut:]
		r.uncutLine += bytes.Count(block.text, []byte("\n"))
		if len(r.uncutText) > maxTokenSize {
			r.readErr = fmt.Errorf("line %d has a tag or a text of more than %d bytes", r.uncutLine, maxTokenSize)
		}
	}
	_ = r.tasks.StartTask(block.splitTokens) // addBlock returns no error.
	if r.readErr != nil {
		_ = r.tasks.Wait()
	}
}

func (r *tokenReader) addBlock(block tokenBlock) error {
	if failed := r.failedBlock; failed != nil {
		block = tokenBlock{text: append(failed.text, block.text...), firstLine: failed.firstLine, isLast: block.isLast}.splitTokens()
	}
	r.failedBlock = nil
	if block.err != nil && !block.isLast && len(block.text) <= maxTokenSize {
		r.failedBlock = &block
	} else {
		r.readyBlocks = append(r.readyBlocks, block)
	}
	return nil
}

func (b tokenBlock) splitTokens() tokenBlock {
	const typicalTokenSize = 10
	b.tokens = make([]locatedToken, 0, len(b.text)/typicalTokenSize)
	decoder := xml.NewDecoder(bytes.NewReader(b.text))
	// The text is already UTF-8, whatever its declaration says.
	decoder.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil }
	// space is white space that may be only the indentation of the next tag.
	var space []byte
	for followsEnd := false; ; {
		token, err := decoder.RawToken()
		line, _ := decoder.InputPos()
		line += b.firstLine - 1
		if _, isStart := token.(xml.StartElement); len(space) > 0 && !isStart {
			b.tokens = append(b.tokens, locatedToken{xml.CharData(space).Copy(), line})
		}
		space = space[:0]
		if errors.Is(err, io.EOF) {
			return b
		} else if err != nil {
			b.err = describeSyntaxError(line, err)
			return b
		}
		switch data := token.(type) {
		case xml.Comment, xml.ProcInst:
			continue
		case xml.CharData:
			if len(bytes.TrimSpace(data)) > 0 {
				token = data.Copy()
				break
			}
			if !followsEnd {
				space = append(space, data...)
			}
			continue
		}
		_, followsEnd = token.(xml.EndElement)
		b.tokens = append(b.tokens, locatedToken{token, line})
	}
}

// describeSyntaxError replaces the line of an xml.SyntaxError, which no decoder here knows.
func describeSyntaxError(line int, err error) error {
	if syntaxErr, isSyntaxErr := errors.AsType[*xml.SyntaxError](err); isSyntaxErr {
		return fmt.Errorf("line %d: the XML is malformed or truncated: %.200s", line, syntaxErr.Msg)
	}
	return err
}
