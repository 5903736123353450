package iso20022

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// maxEnvelopeDepth bounds the nesting of the elements around a Document.
const maxEnvelopeDepth = 64

// findDocument skips the elements of an envelope, such as a business application header in a Swift
// DataPDU, up to the next Document of any ISO 20022 message. It returns io.EOF if none follows.
func (d *document) findDocument() (xml.StartElement, error) {
	for {
		token, err := d.decoder.Token()
		if err != nil {
			return xml.StartElement{}, describeSyntaxError(d.tokens.line, err)
		}
		switch tag := token.(type) {
		case xml.Directive:
			return xml.StartElement{}, d.newDirectiveError()
		case xml.EndElement:
			d.envelopeDepth--
		case xml.StartElement:
			if d.root.Local == "" {
				d.root = tag.Name
			}
			if tag.Name.Local == "Document" && strings.HasPrefix(tag.Name.Space, namespacePrefix) {
				return tag, nil
			}
			if d.envelopeDepth++; d.envelopeDepth > maxEnvelopeDepth {
				return xml.StartElement{}, fmt.Errorf("line %d: the envelope has more than %d levels of elements", d.tokens.line, maxEnvelopeDepth)
			}
		}
	}
}

// readEnvelopedRoot is readRoot for a Document that may be in an envelope. Without a Document, it returns the file's root.
func (d *document) readEnvelopedRoot() (xml.StartElement, error) {
	start, err := d.findDocument()
	if errors.Is(err, io.EOF) && d.root.Local != "" {
		return xml.StartElement{Name: d.root}, nil
	}
	d.hasEnvelope = start.Name != d.root
	return start, err
}

// readEnvelopeEnd follows the end tag of the Document, and returns io.EOF if the envelope is whole and has no other.
func (d *document) readEnvelopeEnd() error {
	if _, err := d.findDocument(); err != nil {
		return err
	}
	return fmt.Errorf("line %d: the envelope has a second Document; put each message in a file of its own", d.tokens.line)
}
