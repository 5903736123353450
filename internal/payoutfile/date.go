package payoutfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	// wholeDaySyntax matches the times in UTC with which programs write a date.
	wholeDaySyntax = regexp.MustCompile(`(?i)(\d)(T|,? +)(0?0:00(:00([.,]0+)?)?|12:00(:00)? ?AM|23:59(:59([.,]9+)?)?) ?(Z|UTC|GMT|\+00(:?00)?( UTC)?)?$`)
	dateSeparators = regexp.MustCompile(`[\pZ\p{Pd}/.,]+`)

	dateLayouts = []string{
		"2006-1-2", "20060102", "2-1-2006", "1-2-2006",
		"2-Jan-2006", "2-January-2006", "Jan-2-2006", "January-2-2006", "2006-Jan-2",
	}
)

// parseDate returns the day as YYYY-MM-DD, if value has exactly one reading.
func parseDate(value string) (string, error) {
	if _, err := time.Parse(time.DateOnly, value); err == nil {
		return value, nil
	}
	day := strings.Trim(dateSeparators.ReplaceAllString(wholeDaySyntax.ReplaceAllString(value, "$1"), "-"), "-")
	var days []string
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, day); err == nil && !slices.Contains(days, date.Format(time.DateOnly)) {
			days = append(days, date.Format(time.DateOnly))
		}
	}
	cause := "is no day of the calendar, has a year of two digits, has a time of day or a time zone other than UTC, is a spreadsheet's serial date, or is not a date in a known format"
	if len(days) == 1 {
		return days[0], nil
	} else if len(days) > 1 {
		cause = "is ambiguous: the order of day and month makes it " + strings.Join(days, " or ")
	}
	return "", fmt.Errorf("%.40q %s; write the day in UTC as YYYY-MM-DD", value, cause)
}
