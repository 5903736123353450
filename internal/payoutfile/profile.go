package payoutfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/purlane/custody/internal/payoutfile/lint"
)

const (
	profileVersion = 1
	maxProfileSize = 64 << 10
)

// Profile says which columns make up each field, and what the other columns may hold.
type Profile struct {
	fields [fieldCount]template
	// columns holds those that fields or require name. A row keeps their cells in this order.
	columns []profileColumn
	ignored []string
	// fieldCount counts the leading fields that a row has.
	fieldCount field
	// isStandard means that the columns have the fields' names.
	isStandard bool
}

func (p *Profile) isPrivate() bool { return p.fieldCount > fieldScheme }

type profileColumn struct {
	// key is the result of simplifyName for name.
	name, key string
	// permittedValues is nil unless require names the column.
	permittedValues []string
	// isOptional means that a file, or a row of JSON Lines, may lack the column.
	isOptional bool
}

// permitsValue ignores letter case, except where it tells pence from pounds.
func (c *profileColumn) permitsValue(value string) bool {
	if c.permittedValues == nil || slices.Contains(c.permittedValues, value) {
		return true
	}
	value = cleanText(value)
	return !lint.IsMinorUnitCode(value) && slices.ContainsFunc(c.permittedValues, func(permitted string) bool { return strings.EqualFold(cleanText(permitted), value) })
}

// template is a field's text. The cell of columns[i], an index of Profile.columns, follows texts[i].
type template struct {
	texts   []string
	columns []int
}

// standardProfile reads a file whose columns have the fields' names, and that has no scheme.
var standardProfile = newStandardProfile(fieldScheme)

func newStandardProfile(count field) *Profile {
	profile := &Profile{fieldCount: count, isStandard: true}
	for f, name := range fieldNames[:count] {
		profile.fields[f] = template{texts: []string{"", ""}, columns: []int{f}}
		profile.columns = append(profile.columns, profileColumn{name: name, isOptional: f >= requiredFieldCount})
	}
	return profile
}

// ReadProfile parses a profile in TOML.
func ReadProfile(input io.Reader) (*Profile, error) {
	text, err := io.ReadAll(io.LimitReader(decodeText(input), maxProfileSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxProfileSize {
		return nil, fmt.Errorf("it has more than %d bytes", maxProfileSize)
	}
	var document struct {
		Version int
		Ignore  []string
		Fields  map[string]string
		Require map[string][]string
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&document)
	if position, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, _ := position.Position()
		return nil, fmt.Errorf("line %d, key %q: %w; expected version, ignore = [...], strings under [fields], and lists of strings under [require]", line, strings.Join(position.Key(), "."), position)
	} else if err != nil {
		return nil, err
	}
	if document.Version != profileVersion {
		return nil, fmt.Errorf("version is %d, expected %d", document.Version, profileVersion)
	}
	profile := &Profile{ignored: document.Ignore, fieldCount: fieldScheme}
	if !isBlank(document.Fields[fieldNames[fieldScheme]]) {
		profile.fieldCount = fieldCount
	}
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(document.Fields)) {
		if f := field(slices.Index(fieldNames[:], name)); f >= profile.fieldCount && !isBlank(document.Fields[name]) {
			errs = append(errs, fmt.Errorf("fields.%s needs fields.scheme, since only a private payout has that field", name))
		} else if f < 0 {
			errs = append(errs, fmt.Errorf("%.64q is no field that this version can sign, expected one of %s; ignore must precede [fields]", name, strings.Join(fieldNames[:], ", ")))
		}
	}
	for f, name := range fieldNames[:profile.fieldCount] {
		if err := profile.addField(field(f), strings.TrimSpace(document.Fields[name])); err != nil {
			errs = append(errs, fmt.Errorf("fields.%s: %w", name, err))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(document.Require)) {
		index := profile.addColumn(name)
		if len(document.Require[name]) == 0 || profile.columns[index].permittedValues != nil {
			errs = append(errs, fmt.Errorf("require needs one list for %.64q, with the values that permit payment", name))
		}
		profile.columns[index].permittedValues = document.Require[name]
	}
	return profile, errors.Join(append(errs, profile.checkRequestID())...)
}

// findColumn returns the index in p.columns, or -1.
func (p *Profile) findColumn(name string) int {
	if index := findField(name); p.isStandard && index < int(p.fieldCount) {
		return index
	} else if p.isStandard {
		return -1
	}
	name = simplifyName(name)
	return slices.IndexFunc(p.columns, func(column profileColumn) bool { return column.key == name })
}

func (p *Profile) addColumn(name string) int {
	if index := p.findColumn(name); index >= 0 {
		return index
	}
	p.columns = append(p.columns, profileColumn{name: cleanText(name), key: simplifyName(name)})
	return len(p.columns) - 1
}

func (p *Profile) addField(f field, text string) error {
	t := &p.fields[f]
	for rest, hasName := text, true; hasName; {
		var literal, name string
		var isClosed bool
		literal, rest, hasName = strings.Cut(rest, "{")
		name, rest, isClosed = strings.Cut(rest, "}")
		if strings.Contains(literal, "}") || hasName && (!isClosed || isBlank(name) || strings.Contains(name, "{")) {
			return fmt.Errorf("%.80q has a brace that encloses no column's name", text)
		}
		t.texts = append(t.texts, literal)
		if hasName {
			t.columns = append(t.columns, p.addColumn(name))
		}
	}
	switch {
	case f == fieldAmount && len(t.columns) > 0 && !t.isOneColumn():
		return fmt.Errorf("%.80q joins a column with other text, which could change its value; expected one column", text)
	case f == fieldAccount && slices.ContainsFunc(strings.Split(text, "|"), func(choice string) bool { return choice != text && !strings.Contains(choice, "{") }):
		return fmt.Errorf("%.80q has an alternative without a column", text)
	case len(t.columns) == 0 && f != fieldRequestID:
		if isBlank(text) && p.isPrivate() && f.isRequiredByScheme() {
			return errors.New("a profile with a scheme needs this field")
		}
		_, err := parseValue(f, text)
		return err
	}
	return nil
}

func (t *template) isOneColumn() bool {
	return len(t.columns) == 1 && t.texts[0] == "" && t.texts[1] == ""
}

// checkRequestID refuses an ID that is made up of the payment itself. It would change when a payee or an
// amount is corrected, which pays twice, and would repeat in the next file, which pays nothing.
func (p *Profile) checkRequestID() error {
	var conflict string
	for _, index := range p.fields[fieldRequestID].columns {
		others := slices.DeleteFunc(p.listFields(index), func(f field) bool {
			return slices.Contains([]string{"request_id", "reference", "end_to_end_id", "creditor_reference"}, fieldNames[f])
		})
		if len(others) == 0 {
			return nil
		}
		conflict = fmt.Sprintf(", but fields.%s uses %.64q too", fieldNames[others[0]], p.columns[index].name)
	}
	return fmt.Errorf("fields.request_id must name a column that holds each payout's own permanent ID, and no amount or payee%s; "+
		"a file without request IDs cannot be signed, since only the ID keeps a payout from being paid twice", conflict)
}

// listFields returns the fields that use the column at index.
func (p *Profile) listFields(index int) (fields []field) {
	for f := range fieldCount {
		if slices.Contains(p.fields[f].columns, index) {
			fields = append(fields, f)
		}
	}
	return fields
}
