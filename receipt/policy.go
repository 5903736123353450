package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
	"strings"
)

const (
	maxPolicySize = 1 << 20
	maxWitnesses  = 64
	maxGroups     = 64
	byteOrderMark = "\ufeff"
)

// Witness is a cosigner: one party of the cluster.
type Witness struct {
	// Name is the witness's name in the policy, such as "party-3".
	Name string
	Key  VerifierKey
	// URL is the base URL of the party's public log API, or empty.
	URL string

	retired []retiredKey // oldest first
}

// WitnessSet is a set of indexes into Policy.Witnesses.
type WitnessSet uint64

// With returns s with index added.
func (s WitnessSet) With(index int) WitnessSet { return s | 1<<index }

// Contains reports whether index is a member.
func (s WitnessSet) Contains(index int) bool { return s>>index&1 == 1 }

// Count returns the number of members.
func (s WitnessSet) Count() int { return bits.OnesCount64(uint64(s)) }

// Policy is a trust policy in the c2sp.org/tlog-policy format, restricted to
// one log and a quorum other than "none". Only ParsePolicy creates a usable
// Policy, which is immutable and safe for concurrent use.
type Policy struct {
	// Log is the log key. Its name is the checkpoint origin.
	Log VerifierKey
	// LogURL is a base URL of the public log API, or empty.
	LogURL    string
	Witnesses []Witness
	// Epoch is the membership epoch of the witnesses' keys, and SwitchSize the tree
	// size at which it began.
	Epoch      uint32
	SwitchSize uint64
	// Text is the parsed text.
	Text []byte

	logReference   keyReference
	witnessIndexes map[keyReference]int
	quorum         *rule
}

// rule is a witness or, if it has members, a group.
type rule struct {
	witness   int
	threshold int
	members   []*rule
}

func (r *rule) isSatisfied(cosigners WitnessSet) bool {
	if r.members == nil {
		return cosigners.Contains(r.witness)
	}
	satisfiedCount := 0
	for _, member := range r.members {
		if member.isSatisfied(cosigners) {
			satisfiedCount++
		}
	}
	return satisfiedCount >= r.threshold
}

// IsQuorum reports whether witnesses satisfy the policy's quorum.
func (p *Policy) IsQuorum(witnesses WitnessSet) bool { return p.quorum.isSatisfied(witnesses) }

// ListNames returns the names of witnesses, in the policy's order.
func (p *Policy) ListNames(witnesses WitnessSet) []string {
	names := []string{}
	for index, witness := range p.Witnesses {
		if witnesses.Contains(index) {
			names = append(names, witness.Name)
		}
	}
	return names
}

// LoadPolicy reads and parses the policy file at path.
func LoadPolicy(path string) (*Policy, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read policy: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxPolicySize+1))
	if err != nil {
		return nil, fmt.Errorf("read policy: %w", err)
	}
	policy, err := ParsePolicy(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return policy, nil
}

// ParsePolicy parses a policy. It tolerates what text editors add or omit: a
// byte-order mark, CRLF line endings and the final newline.
func ParsePolicy(text []byte) (*Policy, error) {
	if len(text) > maxPolicySize {
		return nil, fmt.Errorf("policy exceeds the limit of %d bytes", maxPolicySize)
	}
	parser := policyParser{
		policy:  &Policy{Text: bytes.Clone(text), witnessIndexes: map[keyReference]int{}},
		rules:   map[string]*rule{},
		members: map[string]bool{},
	}
	lineNumber := 0
	for line := range strings.Lines(strings.TrimPrefix(string(text), byteOrderMark)) {
		lineNumber++
		if err := parser.parseLine(strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")); err != nil {
			return nil, fmt.Errorf("policy line %d: %w", lineNumber, err)
		}
	}
	switch {
	case parser.policy.Log.PublicKey == nil:
		return nil, errors.New("policy has no log line")
	case parser.policy.quorum == nil:
		return nil, errors.New("policy has no quorum line")
	}
	return parser.policy, nil
}

type policyParser struct {
	policy *Policy
	keys   []VerifierKey
	rules  map[string]*rule
	// members holds the names that a group lists, since each may be listed once.
	members map[string]bool
}

// SplitPolicyLine returns the fields of one line of a policy, which may have its line
// ending. Only spaces and tabs separate them.
func SplitPolicyLine(line string) []string {
	return strings.FieldsFunc(line, func(r rune) bool { return r == ' ' || r == '\t' || r == '\r' || r == '\n' })
}

func (p *policyParser) parseLine(line string) error {
	if strings.ContainsFunc(line, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return errors.New("found a control character")
	}
	fields := SplitPolicyLine(line)
	if len(fields) == 0 {
		return nil
	}
	switch keyword, arguments := fields[0], fields[1:]; keyword {
	case "log":
		return p.parseLog(arguments)
	case "witness":
		return p.parseWitness(arguments)
	case "group":
		return p.parseGroup(arguments)
	case "quorum":
		return p.parseQuorum(arguments)
	case EpochKeyword:
		return p.parseEpoch(arguments)
	case RetiredKeyword:
		return p.parseRetiredKey(arguments)
	default:
		if strings.HasPrefix(keyword, "#") {
			return nil
		}
		return fmt.Errorf("unknown keyword %.32q, expected log, witness, group or quorum", keyword)
	}
}

// parseKeyAndURL parses "<vkey> [<url>]" and rejects a key that the policy already
// has in the same role, under any name. The log key may also be a cosigner key,
// because a checkpoint body is never the input of a cosignature.
func (p *policyParser) parseKeyAndURL(arguments []string, keyType byte) (key VerifierKey, url string, err error) {
	if len(arguments) < 1 || len(arguments) > 2 {
		return key, "", fmt.Errorf("found %d fields, expected a key and an optional URL", len(arguments))
	}
	if key, err = parseVerifierKey(arguments[0], keyType); err != nil {
		return key, "", err
	}
	if slices.ContainsFunc(p.keys, func(known VerifierKey) bool {
		return known.Type == key.Type && bytes.Equal(known.PublicKey, key.PublicKey)
	}) {
		return key, "", fmt.Errorf("key %q duplicates an earlier key", key.Name)
	}
	p.keys = append(p.keys, key)
	if len(arguments) == 2 {
		url = arguments[1]
	}
	return key, url, nil
}

func (p *policyParser) parseLog(arguments []string) error {
	if p.policy.Log.PublicKey != nil {
		return errors.New("found a second log line, expected one")
	}
	key, url, err := p.parseKeyAndURL(arguments, KeyTypeLog)
	if err != nil {
		return err
	}
	p.policy.Log, p.policy.LogURL, p.policy.logReference = key, url, keyReference{key.Name, key.computeID()}
	return nil
}

func (p *policyParser) parseWitness(arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("expected a witness name and a key")
	}
	index := len(p.policy.Witnesses)
	if index == maxWitnesses {
		return fmt.Errorf("found more than %d witnesses", maxWitnesses)
	}
	key, url, err := p.parseKeyAndURL(arguments[1:], KeyTypeCosigner)
	if err != nil {
		return err
	}
	p.policy.Witnesses = append(p.policy.Witnesses, Witness{Name: arguments[0], Key: key, URL: url})
	return errors.Join(p.addKeyReference(key, index), p.defineRule(arguments[0], &rule{witness: index}))
}

// addKeyReference permits equal key IDs among the keys of one witness. Anybody can
// generate such a pair, and the tree size selects the key.
func (p *policyParser) addKeyReference(key VerifierKey, witnessIndex int) error {
	reference := keyReference{key.Name, key.computeID()}
	if known, found := p.policy.witnessIndexes[reference]; found && known != witnessIndex {
		return fmt.Errorf("key %q duplicates the name and key ID of another witness", key.Name)
	}
	p.policy.witnessIndexes[reference] = witnessIndex
	return nil
}

func (p *policyParser) parseGroup(arguments []string) error {
	if len(arguments) < 3 {
		return errors.New("expected a group name, a threshold and at least one member")
	}
	if len(p.rules)-len(p.policy.Witnesses) == maxGroups {
		return fmt.Errorf("found more than %d groups", maxGroups)
	}
	group := &rule{}
	for _, name := range arguments[2:] {
		if p.rules[name] == nil {
			return fmt.Errorf("member %q is not defined on an earlier line", name)
		}
		if p.members[name] {
			return fmt.Errorf("member %q is listed more than once", name)
		}
		p.members[name] = true
		group.members = append(group.members, p.rules[name])
	}
	switch arguments[1] {
	case "any":
		group.threshold = 1
	case "all":
		group.threshold = len(group.members)
	default:
		threshold, err := parseDecimal([]byte(arguments[1]))
		if err != nil || threshold < 1 || threshold > uint64(len(group.members)) {
			return fmt.Errorf("threshold is %.24q, expected any, all or 1 to %d", arguments[1], len(group.members))
		}
		group.threshold = int(threshold)
	}
	return p.defineRule(arguments[0], group)
}

func (p *policyParser) parseQuorum(arguments []string) error {
	switch {
	case len(arguments) != 1:
		return fmt.Errorf("found %d fields, expected one name", len(arguments))
	case p.policy.quorum != nil:
		return errors.New("found a second quorum line, expected one")
	case arguments[0] == "none":
		return errors.New(`quorum "none" is not supported: a receipt requires cosignatures`)
	case p.rules[arguments[0]] == nil:
		return fmt.Errorf("quorum %q is not defined on an earlier line", arguments[0])
	}
	p.policy.quorum = p.rules[arguments[0]]
	return nil
}

func (p *policyParser) defineRule(name string, definition *rule) error {
	if name == "none" || p.rules[name] != nil {
		return fmt.Errorf("name %q is already defined", name)
	}
	p.rules[name] = definition
	return nil
}
