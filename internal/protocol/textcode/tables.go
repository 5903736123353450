package textcode

import (
	"math/bits"
	"strings"
)

// The symbols that stand for something other than their own byte.
const (
	// symbolEnd ends a text.
	symbolEnd = "\x00"
	// symbolEscape precedes 8 bits of any byte.
	symbolEscape = "\x01"
	// symbolDigits precedes the length of a run of decimal digits, and the digits.
	symbolDigits = "\x02"
	// The other symbols precede the hexadecimal digits of their element of patterns.
	symbolUUID = "\x03"
	symbolHex  = "\x04"
	symbolDate = "\x05"
)

// patterns has an x for each lowercase hexadecimal digit. It is indexed by symbol.
var patterns = [...]string{
	3: "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx",
	4: "xxxxxxxxxxxxxxxx",
	5: "20xx-xx-xx",
}

// A context selects the prefix code of a symbol by the symbols before it.
type context uint8

const (
	// afterBoundary is the start of a text, or follows a space or punctuation.
	afterBoundary context = iota
	afterVowel
	afterConsonant
	afterCapital
	afterCapitals
	afterDigit
	afterEscape
	contextCount
)

const maxCodeLength = 10

// symbolsByCodeLength defines a canonical prefix code for each context. It is part
// of a stored format, and must never change. The lengths follow approximate letter
// frequencies of Western European languages. The ten digits have one length in each
// context, so that the size of a number does not depend on its value.
var symbolsByCodeLength = [contextCount][maxCodeLength + 1]string{
	afterBoundary: {
		3:  symbolDigits,
		5:  symbolEnd + symbolUUID + symbolDate + "ABCMPS",
		6:  symbolEscape + "DEFGHILNORTabcdlmprst",
		7:  symbolHex + " 0123456789JKUVWefghiknow",
		8:  "-.YZjuv",
		9:  ",/QX_yz",
		10: "#&':qx",
	},
	afterVowel: {
		3:  "t",
		4:  " dhlnrs",
		5:  symbolEnd + "acegmp",
		6:  "bfikovw",
		7:  symbolEscape + "juz",
		8:  symbolDigits + "-.qxy",
		9:  ",/0123456789_",
		10: "#&':ABCDEFGHIJKLMNOPQRSTUVWXYZ",
	},
	afterConsonant: {
		3:  " ae",
		4:  symbolEnd + "io",
		5:  "lnrstu",
		6:  symbolEscape + "cdhmpy",
		7:  "-.bfgkvw",
		8:  symbolDigits + ",/Ez",
		9:  "'0123456789AIO_jx",
		10: "#&:BCDFGHJKLMNPQRSTUVWXYZq",
	},
	afterCapital: {
		4:  "Eaeio",
		5:  symbolEnd + "AIOnrstu",
		6:  symbolEscape + symbolDigits + " LNRSTUcdhlm",
		7:  "-.CDGHMPbfgpvwy",
		8:  ",BFKVWYk",
		9:  "/0123456789Z_jxz",
		10: "#&':JQXq",
	},
	afterCapitals: {
		3:  symbolEnd,
		4:  symbolDigits + " AENRT",
		5:  "DHILOS",
		6:  "-CGMPU",
		7:  ".BFKVWY",
		8:  symbolEscape + ",/0123456789Z_",
		9:  "':JQXaenrst",
		10: "#&bcdfghijklmopquvwxyz",
	},
	afterDigit: {
		2:  symbolEnd,
		3:  ".",
		4:  " -",
		5:  "0123456789",
		6:  ",/_",
		7:  symbolHex + "':",
		8:  symbolEscape + symbolDigits + "#&ELNRSTenrst",
		9:  "ACDGHIMOPacdhilmop",
		10: symbolUUID + "BFJKQUVWXYZbfgjkquvwxyz",
	},
	afterEscape: {
		1:  symbolEscape,
		4:  " ",
		5:  symbolEnd + "enrst",
		6:  "acdhilmo",
		7:  "bfgpu",
		8:  symbolDigits + "-.kvwy",
		9:  ",AEILNORSTjxz",
		10: "#&'/0123456789:BCDFGHJKMPQUVWXYZ_q",
	},
}

// A code is one symbol in one context.
type code struct {
	// bits holds the code with its first bit lowest. A length of 0 means no code.
	bits   uint16
	length uint8
	next   context
}

// A decoding is the symbol whose code starts a given sequence of bits.
type decoding struct {
	symbol, length uint8
	next           context
}

// The array lengths are powers of two, so that indexing needs no bounds check.
var codes, decodings = buildTables()

func buildTables() (codes *[8][256]code, decodings *[8][1 << maxCodeLength]decoding) {
	codes = new([8][256]code)
	decodings = new([8][1 << maxCodeLength]decoding)
	for current := range contextCount {
		nextCode := uint16(0)
		for length, symbols := range symbolsByCodeLength[current] {
			for _, symbol := range []byte(symbols) {
				reversed := bits.Reverse16(nextCode) >> (16 - length)
				next := getNextContext(current, symbol)
				codes[current][symbol] = code{reversed, uint8(length), next}
				for index := int(reversed); index < 1<<maxCodeLength; index += 1 << length {
					decodings[current][index] = decoding{symbol, uint8(length), next}
				}
				nextCode++
			}
			nextCode <<= 1
		}
	}
	return codes, decodings
}

// plainCodes is codes without the bytes that may start a run or a pattern: a digit,
// and a hexadecimal letter that follows no letter.
var plainCodes = func() *[8][256]code {
	plain := *codes
	for current := range contextCount {
		clear(plain[current][:' '])
		for _, digit := range []byte(hexDigits) {
			if isDigit(digit) || current == afterBoundary || current == afterDigit {
				plain[current][digit] = code{}
			}
		}
	}
	return &plain
}()

// A plainPair describes the first one or two characters in maxCodeLength bits, if they are
// in plainCodes. From the lowest bit, it has the length of their codes (8), the next
// context (4), their number (4) and the characters (16).
type plainPair uint32

func (p plainPair) getLength() uint         { return uint(p & 63) }
func (p plainPair) getNextContext() context { return context(p >> 8 & 7) }
func (p plainPair) getCount() int           { return int(p >> 12 & 3) }
func (p plainPair) getCharacters() uint16   { return uint16(p >> 16) }

var plainPairs = func() *[8][1 << maxCodeLength]plainPair {
	pairs := new([8][1 << maxCodeLength]plainPair)
	for first := range contextCount {
		for index := range pairs[first] {
			current, length, characters := first, uint8(0), plainPair(0)
			for count := range plainPair(2) {
				found := decodings[current][index>>length]
				if length+found.length > maxCodeLength || plainCodes[current][found.symbol].length == 0 {
					break
				}
				current, length, characters = found.next, length+found.length, characters|plainPair(found.symbol)<<(8*count)
				pairs[first][index] = plainPair(length) | plainPair(current)<<8 | (count+1)<<12 | characters<<16
			}
		}
	}
	return pairs
}()

func needsEscape(current context, character byte) bool {
	return character < ' ' || codes[current&7][character].length == 0
}

func getNextContext(current context, symbol byte) context {
	switch {
	case symbol == symbolEscape[0]:
		return afterEscape
	case symbol < ' ' || isDigit(symbol):
		return afterDigit
	case strings.IndexByte("aeiouy", symbol) >= 0:
		return afterVowel
	case 'a' <= symbol && symbol <= 'z':
		return afterConsonant
	case symbol < 'A' || symbol > 'Z':
		return afterBoundary
	case current == afterCapital || current == afterCapitals:
		return afterCapitals
	default:
		return afterCapital
	}
}

func isDigit(character byte) bool { return character-'0' < 10 }
