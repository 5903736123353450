package payoutfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	timeOfDaySyntax = regexp.MustCompile(`(?i)^(.*?\d)(?:T|,? +)(\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?(?: ?[AP]M)?) ?(.*)$`)
	// wholeDaySyntax matches the times with which programs write a date.
	wholeDaySyntax = regexp.MustCompile(`(?i)^(0?0:00(:00([.,]0+)?)?|12:00(:00)? ?AM|23:59(:59([.,]9+)?)?)$`)
	utcSyntax      = regexp.MustCompile(`(?i)^(Z|UTC|GMT|\+00(:?00)?( UTC)?)?$`)
	dateSeparators = regexp.MustCompile(`[\pZ\p{Pd}/.,]+`)

	dateLayouts = []string{
		"2006-1-2", "20060102", "2-1-2006", "1-2-2006",
		"2-Jan-2006", "2-January-2006", "Jan-2-2006", "January-2-2006", "2006-Jan-2",
	}
	// dateFailures gives the cause for a date, with hyphens, that no layout reads.
	dateFailures = []struct {
		syntax *regexp.Regexp
		cause  string
	}{
		{regexp.MustCompile(`^(\d{4}-\d\d?-\d\d?|\d\d?-\d\d?-\d{4}|\d{8})$`), "is no day of the calendar"},
		{regexp.MustCompile(`^(\d\d?|\pL+)-(\d\d?|\pL+)-\d\d$`), "has a year of two digits"},
		{regexp.MustCompile(`^\d+(-\d+)?$`), "is a number, such as a spreadsheet's serial date or a Unix time, or lacks the day or the year"},
	}
)

// parseDate returns the day as YYYY-MM-DD, if value has exactly one reading.
func parseDate(value string) (string, error) {
	if _, err := time.Parse(time.DateOnly, value); err == nil {
		return value, nil
	}
	day, err := readDay(value)
	if err != nil {
		return "", fmt.Errorf("%.40q %w; write the day in UTC as YYYY-MM-DD", value, err)
	}
	return day, nil
}

func readDay(value string) (string, error) {
	if match := timeOfDaySyntax.FindStringSubmatch(value); match != nil {
		if !utcSyntax.MatchString(match[3]) {
			return "", errors.New("has a time zone other than UTC")
		}
		if !wholeDaySyntax.MatchString(match[2]) {
			return "", errors.New("has a time of day, but a bank may pay during the whole day")
		}
		value = match[1]
	}
	value = strings.Trim(dateSeparators.ReplaceAllString(value, "-"), "-")
	var days []string
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, value); err == nil && !slices.Contains(days, date.Format(time.DateOnly)) {
			days = append(days, date.Format(time.DateOnly))
		}
	}
	if len(days) == 1 {
		return days[0], nil
	}
	if len(days) > 1 {
		return "", fmt.Errorf("is ambiguous: the order of day and month makes it %s", strings.Join(days, " or "))
	}
	for _, failure := range dateFailures {
		if failure.syntax.MatchString(value) {
			return "", errors.New(failure.cause)
		}
	}
	return "", errors.New("is not a date in a known format")
}
