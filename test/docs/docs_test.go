// Package docs checks the links and indexes of the project's Markdown pages.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^```.*?^```$")
	linkPattern      = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches the characters of a heading that its anchor omits.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// link is a relative link. Its path is relative to the repository, and its anchor may be empty.
type link struct {
	path   string
	anchor string
}

func listPages(t *testing.T, patterns ...string) []string {
	t.Helper()
	var pages []string
	for _, pattern := range patterns {
		matches := assert.RequireValue(fs.Glob(repository, pattern))
		if len(matches) == 0 {
			t.Fatalf("no page matches %s", pattern)
		}
		pages = append(pages, matches...)
	}
	return pages
}

// readProse returns the text of page without its code blocks.
func readProse(page string) string {
	content := assert.RequireValue(fs.ReadFile(repository, page))
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listLinks(page string) []link {
	var links []link
	for _, match := range linkPattern.FindAllStringSubmatch(readProse(page), -1) {
		relativePath, anchor, _ := strings.Cut(match[1], "#")
		targetPath := page
		if relativePath != "" {
			targetPath = path.Join(path.Dir(page), relativePath)
		}
		links = append(links, link{path: targetPath, anchor: anchor})
	}
	return links
}

func listAnchors(page string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(page), -1) {
		title := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(title, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range listPages(t, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/bugs/*.md", "benchmarks/*/*.md") {
		for _, target := range listLinks(page) {
			if _, err := fs.Stat(repository, target.path); err != nil {
				t.Errorf("%s has a broken link: %v", page, err)
				continue
			}
			if target.anchor != "" && !slices.Contains(listAnchors(target.path), target.anchor) {
				t.Errorf("%s links to %s, which has no heading with the anchor %q", page, target.path, target.anchor)
			}
		}
	}
}

func TestIndexesListEachPageOnce(t *testing.T) {
	for index, pattern := range map[string]string{"docs/README.md": "docs/*/*.md", "journal/README.md": "journal/*.md", "journal/bugs/README.md": "journal/bugs/*.md"} {
		linkCounts := make(map[string]int)
		for _, target := range listLinks(index) {
			linkCounts[target.path]++
		}
		for _, page := range listPages(t, pattern) {
			if page != index && linkCounts[page] != 1 {
				t.Errorf("%s lists %s %d times, expected once", index, page, linkCounts[page])
			}
		}
	}
}
