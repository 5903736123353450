package main

import (
	"fmt"

	"github.com/alecthomas/kong"
)

// BeforeApply is a hook of kong, and refuses a second value for an option that holds one. The
// parser would keep only the last, and a command would skip the first file, key or limit.
func (*commandLine) BeforeApply(parsed *kong.Context) error {
	isGiven := map[*kong.Flag]bool{}
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || flag.IsBool() || flag.IsCumulative() {
			continue
		}
		if isGiven[flag] {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		isGiven[flag] = true
	}
	return nil
}
