package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

func TestArchiveTable(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"credentials": "\ufeffaccess_key_id = 'id'\r\nsecret_access_key = 'hidden'\r\n", "incomplete": "access_key_id = 'id'", "unquoted": "secret_access_key = hidden",
	} {
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), SecretMode))
	}
	assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "public"), []byte("access_key_id = 'id'\nsecret_access_key = 'hidden'"), SecretMode))
	assert.RequireNoError(t, os.Chmod(filepath.Join(directory, "public"), PublicMode))
	resolve := func(edit func(*ArchiveFile)) (*Archive, error) {
		file := &ArchiveFile{URL: "s3://bucket/a/b/", Endpoint: "http://127.0.0.1:9000/", CredentialsFile: "credentials", LocalRetention: "48h"}
		edit(file)
		return file.resolve(baseDirectory(directory), "/var/data")
	}
	archive := assert.RequireValue(resolve(func(*ArchiveFile) {}))
	if s3 := archive.S3; s3.Bucket != "bucket" || s3.Prefix != "a/b/" || s3.Region == "" || s3.SecretAccessKey != "hidden" || archive.LocalRetention != 48*time.Hour {
		t.Errorf("the archive is %+v with %+v", archive, s3)
	}
	if archive := assert.RequireValue(resolve(func(f *ArchiveFile) { f.URL = "s3://bucket" })); archive.S3.Prefix != "" {
		t.Errorf("the prefix of a whole bucket is %q", archive.S3.Prefix)
	}
	if archive := assert.RequireValue(resolve(func(f *ArchiveFile) { *f = ArchiveFile{URL: "/var/data-archive/"} })); archive.Directory != "/var/data-archive" || archive.LocalRetention != 0 {
		t.Errorf("the archive is %+v", archive)
	}
	for _, test := range []struct {
		edit     func(*ArchiveFile)
		expected string
	}{
		{func(f *ArchiveFile) { f.LocalRetention = "47h" }, "at least 48 hours"},
		{func(f *ArchiveFile) { f.LocalRetention = "30d" }, `"720h" for 30 days`},
		{func(f *ArchiveFile) { f.MaxMbit = 1 }, "archive.max_mbit"},
		{func(f *ArchiveFile) { f.URL = "archive" }, "an absolute directory"},
		{func(f *ArchiveFile) { f.URL = "/mnt/archive" }, "must be absent"},
		{func(f *ArchiveFile) { *f = ArchiveFile{URL: "/var/other/../data/store/archive"} }, "inside data_directory"},
		{func(f *ArchiveFile) { *f = ArchiveFile{URL: "/var/data"} }, "inside data_directory"},
		{func(f *ArchiveFile) { f.URL = "s3://" }, "s3://BUCKET"},
		{func(f *ArchiveFile) { f.URL = "s3://id:hidden@bucket/a" }, "without credentials"},
		{func(f *ArchiveFile) { f.URL = "s3://bucket//a" }, "repeated slash"},
		{func(f *ArchiveFile) { f.Endpoint = "" }, "archive.endpoint"},
		{func(f *ArchiveFile) { f.Endpoint = "https://id:hidden@s3.example" }, "without credentials"},
		{func(f *ArchiveFile) { f.Endpoint = "http://s3.example" }, "expected https"},
		{func(f *ArchiveFile) { f.CredentialsFile = "" }, "archive.credentials_file is required"},
		{func(f *ArchiveFile) { f.CredentialsFile = "incomplete" }, "secret_access_key is required"},
		{func(f *ArchiveFile) { f.CredentialsFile = "unquoted" }, "line 1"},
		{func(f *ArchiveFile) { f.CredentialsFile = "public" }, "chmod 600"},
	} {
		_, err := resolve(test.edit)
		assert.CheckErrorText(t, err, test.expected)
		if err != nil && strings.Contains(err.Error(), "hidden") {
			t.Errorf("the error %q has the secret", err)
		}
	}
}

func TestLinkIntoDataDirectoryIsRefused(t *testing.T) {
	dataDirectory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	assert.RequireNoError(t, os.Symlink(dataDirectory, link))
	assert.CheckErrorText(t, (&Archive{Directory: filepath.Join(link, "new", "archive")}).CheckLinks(dataDirectory), "inside data_directory")
	assert.RequireNoError(t, (&Archive{Directory: link + "-other"}).CheckLinks(dataDirectory))
}
