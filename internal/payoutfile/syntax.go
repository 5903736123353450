package payoutfile

import (
	"regexp"
	"sync"
)

// lazySyntax returns a regular expression that is compiled at its first use. Compiling
// all of them takes 10 ms, which would delay the start of every server and command.
type lazySyntax func() *regexp.Regexp

func compileLazily(pattern string) lazySyntax {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}
