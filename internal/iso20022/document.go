// Package iso20022 reads credit transfer initiations (pain.001) and payment returns (pacs.004),
// and writes initiations. Each function streams, so its memory does not grow with the document.
//
// One table relates the elements of an initiation to the fields of a payout, for reading and for
// writing. The reader reports every other element, unless a second list says that the element
// cannot change the payment. It does not validate against the XML schema: package scheme checks
// the values, more strictly than the schema does.
package iso20022

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// maxPathSize bounds the nesting. The longest path of either schema has about 130 bytes.
	maxPathSize = 1024
	// declarationSize is the number of bytes in which the XML declaration is searched.
	declarationSize = 256
)

var encodingSyntax = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([^"']+)`)

// element is an element that has ended.
type element struct {
	// path has the names below the message's element, separated by slashes. It is valid until the next read.
	path []byte
	// text has no surrounding white space, and is empty for an element with children.
	text string
	// currency is the attribute Ccy.
	currency string
	// line is that of the start tag.
	line int
}

type openElement struct {
	parentPathSize, line int
	currency             string
	hasChildren          bool
}

// document reads the elements of one message, each after its children.
type document struct {
	tokens  *tokenReader
	decoder *xml.Decoder
	// namespace is that of the root. An element of another one has its namespace in its path.
	namespace string
	path      []byte
	open      []openElement
	text      []byte

	// root is the file's first element, and envelopeDepth counts the open elements around the Document.
	root          xml.Name
	envelopeDepth int
	hasEnvelope   bool
}

// openDocument reads up to the start tag of the message, which is the root's only child.
// messageType must match the end of the namespace, and description names the accepted types.
// readRoot returns the start tag that must be the Document.
func openDocument(input io.Reader, readRoot func(*document) (xml.StartElement, error), messageType *regexp.Regexp, messageName, description string) (*document, error) {
	text, err := decodeText(input)
	if err != nil {
		return nil, err
	}
	d := &document{tokens: newTokenReader(text)}
	d.decoder = xml.NewTokenDecoder(d.tokens)
	start, err := readRoot(d)
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("it has no XML element, expected %s", description)
	} else if err != nil {
		return nil, err
	}
	d.namespace = start.Name.Space
	if actualType, isISO := strings.CutPrefix(d.namespace, namespacePrefix); start.Name.Local != "Document" || !isISO || !messageType.MatchString(actualType) {
		return nil, fmt.Errorf("its root is %.64q in the namespace %.128q, expected %s", start.Name.Local, d.namespace, description)
	}
	child, err := d.readTag()
	if start, _ = child.(xml.StartElement); err == nil && start.Name != (xml.Name{Space: d.namespace, Local: messageName}) {
		err = fmt.Errorf("line %d: Document does not start with %s", d.tokens.line, messageName)
	}
	return d, err
}

func (d *document) readRoot() (xml.StartElement, error) {
	root, err := d.readTag()
	start, _ := root.(xml.StartElement) // The decoder refuses an end tag here.
	return start, err
}

func (d *document) newDirectiveError() error {
	return fmt.Errorf("line %d has a document type declaration, which ISO 20022 does not permit", d.tokens.line)
}

// decodeText follows a byte-order mark, and otherwise the XML declaration. A declaration that is
// legible without a byte-order mark is not in UTF-16, although some libraries write that into it.
func decodeText(input io.Reader) (io.Reader, error) {
	text := bufio.NewReader(input)
	start, _ := text.Peek(declarationSize) // The next read repeats the error.
	var declared transform.Transformer = transform.Nop
	if match := encodingSyntax.FindSubmatch(start); match != nil && !bytes.HasPrefix(bytes.ToLower(match[1]), []byte("utf")) {
		encoding, err := htmlindex.Get(string(match[1]))
		if err != nil {
			return nil, fmt.Errorf("it declares the unknown encoding %.40q; save it as UTF-8", match[1])
		}
		declared = encoding.NewDecoder()
	}
	return transform.NewReader(text, unicode.BOMOverride(declared)), nil
}

// readTag returns the next start or end tag, and puts the text before it into d.text.
// Only an element without children may have text.
func (d *document) readTag() (xml.Token, error) {
	d.text = d.text[:0]
	for {
		token, err := d.decoder.Token()
		if err != nil && (!errors.Is(err, io.EOF) || len(bytes.TrimSpace(d.text)) == 0) {
			return nil, describeSyntaxError(d.tokens.line, err)
		}
		switch data := token.(type) {
		case xml.Directive:
			return nil, d.newDirectiveError()
		case xml.CharData:
			if d.text = append(d.text, data...); len(d.text) > maxTokenSize {
				return nil, fmt.Errorf("line %d has a text of more than %d bytes", d.tokens.line, maxTokenSize)
			}
			continue
		}
		d.text = bytes.TrimSpace(d.text)
		_, isEnd := token.(xml.EndElement)
		if len(d.text) > 0 && (!isEnd || len(d.open) == 0 || d.open[len(d.open)-1].hasChildren) {
			return nil, fmt.Errorf("line %d: the text %.40q is outside the elements that hold values", d.tokens.line, d.text)
		}
		return token, nil
	}
}

// readElement returns the next element that ends, or io.EOF after the whole document.
func (d *document) readElement() (element, error) {
	for {
		tag, err := d.readTag()
		if err != nil {
			return element{}, err
		}
		if start, isStart := tag.(xml.StartElement); isStart {
			if err := d.openElement(&start); err != nil {
				return element{}, err
			}
			continue
		}
		if len(d.open) == 0 {
			return element{}, d.readEnd()
		}
		last := d.open[len(d.open)-1]
		ended := element{path: d.path, text: string(d.text), currency: last.currency, line: last.line}
		d.open, d.path = d.open[:len(d.open)-1], d.path[:last.parentPathSize]
		return ended, nil
	}
}

func (d *document) openElement(start *xml.StartElement) error {
	opened := openElement{parentPathSize: len(d.path), line: d.tokens.line}
	for _, attribute := range start.Attr {
		if attribute.Name != (xml.Name{Local: "Ccy"}) {
			continue
		}
		if opened.currency != "" {
			return fmt.Errorf("line %d: %.64s has the attribute Ccy twice", opened.line, start.Name.Local)
		}
		opened.currency = attribute.Value
	}
	if len(d.open) > 0 {
		d.open[len(d.open)-1].hasChildren = true
		d.path = append(d.path, '/')
	}
	if start.Name.Space != d.namespace {
		d.path = fmt.Appendf(d.path, "{%s}", start.Name.Space)
	}
	d.path, d.open = append(d.path, start.Name.Local...), append(d.open, opened)
	if len(d.path) > maxPathSize {
		return fmt.Errorf("line %d: the path of an element has more than %d bytes", opened.line, maxPathSize)
	}
	return nil
}

// readEnd returns io.EOF if only the root's end tag follows the message.
func (d *document) readEnd() error {
	for {
		tag, err := d.readTag()
		if err != nil {
			return err
		}
		if start, isStart := tag.(xml.StartElement); isStart {
			return fmt.Errorf("line %d: %.64s follows the end of the message, but a file has only one", d.tokens.line, start.Name.Local)
		}
		if d.hasEnvelope {
			return d.readEnvelopeEnd()
		}
	}
}
