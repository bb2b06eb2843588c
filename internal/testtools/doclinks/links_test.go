// Package doclinks tests the links of the repository's Markdown files, and the source files' references to the manual.
package doclinks

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var (
	fencedCode       = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode       = regexp.MustCompile("`[^`\n]*`")
	markdownLink     = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a target with a colon has a scheme, and is not relative
	markdownHeading  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor      = regexp.MustCompile(`[^\pL\pN _-]`)
	manualReference  = regexp.MustCompile(`\bdocs/[a-z0-9-]+\.md(?:#[a-z0-9-]+)?`)
	sourceExtensions = []string{".go", ".ts", ".js", ".json", ".yml", ".env", ".service"}
)

// hasTarget reports whether filePath exists and, unless anchor is empty, has a heading with that anchor by GitHub's rule.
func hasTarget(repository fs.FS, filePath, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(repository, filePath)
		return err == nil
	}
	content, err := fs.ReadFile(repository, filePath)
	headings := markdownHeading.FindAllStringSubmatch(fencedCode.ReplaceAllString(string(content), ""), -1)
	return err == nil && slices.ContainsFunc(headings, func(heading []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

// findBrokenLinks returns "FILE: TARGET" for each link whose file or heading does not exist.
func findBrokenLinks(repository fs.FS) (brokenLinks []string, err error) {
	err = fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		isMarkdown := path.Ext(filePath) == ".md"
		if entry.IsDir() || !isMarkdown && !slices.Contains(sourceExtensions, path.Ext(filePath)) {
			return nil
		}
		content, err := fs.ReadFile(repository, filePath)
		if err != nil {
			return err
		}
		checkLink := func(directory, target string) {
			targetPath, anchor, _ := strings.Cut(target, "#")
			if targetPath == "" {
				targetPath = entry.Name()
			}
			if !hasTarget(repository, path.Join(directory, targetPath), anchor) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", filePath, target))
			}
		}
		if !isMarkdown {
			for _, reference := range manualReference.FindAllString(string(content), -1) {
				checkLink(".", reference)
			}
			return nil
		}
		prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(string(content), ""), "")
		for _, link := range markdownLink.FindAllStringSubmatch(prose, -1) {
			checkLink(path.Dir(filePath), link[1])
		}
		return nil
	})
	return brokenLinks, err
}

func TestEveryLinkHasATarget(t *testing.T) {
	for _, link := range require.Value(findBrokenLinks(os.DirFS("../../.."))) {
		t.Errorf("missing file or heading: %s", link)
	}
}

func TestMissingFilesAndHeadingsAreFound(t *testing.T) {
	const missingPage = "docs/" + "missing.md" // in two parts, so that TestEveryLinkHasATarget does not match it
	repository := fstest.MapFS{
		"docs/api.md": {Data: []byte("# A firm's `keys`\n```sh\n# comment\n```\n[a](#a-firms-keys) [b](#comment) [c](../main.go) [d](x.md) `[e](y.md)` [f](https://example.org)")},
		"main.go":     {Data: []byte("// See docs/api.md and " + missingPage)},
	}
	expected := []string{"docs/api.md: #comment", "docs/api.md: x.md", "main.go: " + missingPage}
	if actual := require.Value(findBrokenLinks(repository)); !slices.Equal(actual, expected) {
		t.Errorf("broken links are %q, expected %q", actual, expected)
	}
}
