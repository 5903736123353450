package docs

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

var knownBugPattern = regexp.MustCompile(`suite\.KnownBug\{Name: "([^"]+)"`)

func TestEachOpenBugHasATestAndAKnownIssue(t *testing.T) {
	var tested []string
	assert.RequireNoError(t, fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			for _, match := range knownBugPattern.FindAllSubmatch(assert.RequireValue(fs.ReadFile(repository, name)), -1) {
				tested = append(tested, path.Join("journal/bugs", string(match[1])+".md"))
			}
		}
		return err
	}))
	pages, knownIssueLinks := listPages(t, "journal/bugs/*.md"), listLinks("docs/known-issues.md")
	for _, page := range pages {
		isOpen, hasTest := strings.Contains(readProse(page), "\nStatus: open."), slices.Contains(tested, page)
		isListed := slices.ContainsFunc(knownIssueLinks, func(target link) bool { return target.path == page })
		if page != "journal/bugs/README.md" && (hasTest != isOpen || isListed != isOpen) {
			t.Errorf("%s: isOpen is %t, but hasTest is %t and isListed in docs/known-issues.md is %t", page, isOpen, hasTest, isListed)
		}
	}
	for _, page := range tested {
		if !slices.Contains(pages, page) {
			t.Errorf("a test expects the failure of a bug without the file %s", page)
		}
	}
}
