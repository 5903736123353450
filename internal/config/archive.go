package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

const (
	// MinLocalRetention is twice the age from which the replicas expect that an entry may be archived.
	MinLocalRetention = 48 * time.Hour
	// defaultArchiveMbit keeps up with 10,000 payouts a second, and leaves most of a 100 Mbit/s link to signing.
	defaultArchiveMbit = 40
	// minArchiveMbit is twice the rate below which an upload times out.
	minArchiveMbit  = 4
	defaultS3Region = "us-east-1"
)

// ArchiveFile is the table [archive] of a replica's file.
type ArchiveFile struct {
	// URL is s3://BUCKET/PREFIX or an absolute directory. The next three fields are only for the former.
	URL             string `toml:"url"`
	Endpoint        string `toml:"endpoint,omitempty"`
	Region          string `toml:"region,omitempty"`
	CredentialsFile string `toml:"credentials_file,omitempty"`
	LocalRetention  string `toml:"local_retention,omitempty"`
	MaxMbit         uint32 `toml:"max_mbit,omitempty"`
}

// S3CredentialsFile holds static credentials. The replica looks for none elsewhere.
type S3CredentialsFile struct {
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
}

// Archive is the validated table [archive]. It has either Directory or S3.
type Archive struct {
	Directory string
	S3        *S3Archive
	// LocalRetention is 0 if nothing is deleted.
	LocalRetention time.Duration
	BytesPerSecond uint64
}

// S3Archive is a prefix in a bucket.
type S3Archive struct {
	Endpoint       *url.URL
	Region, Bucket string
	// Prefix is empty or ends with a slash.
	Prefix string
	S3CredentialsFile
}

// parseFields reads no file, so its result lacks the credentials. It returns nil for an absent table.
func (f *ArchiveFile) parseFields() (archive *Archive, err error) {
	if f == nil {
		return nil, nil
	}
	archive = &Archive{BytesPerSecond: uint64(cmp.Or(f.MaxMbit, defaultArchiveMbit)) * 1e6 / 8}
	if f.MaxMbit != 0 && f.MaxMbit < minArchiveMbit {
		return nil, fmt.Errorf("archive.max_mbit is %d, expected at least %d", f.MaxMbit, minArchiveMbit)
	}
	if f.LocalRetention != "" {
		if archive.LocalRetention, err = time.ParseDuration(f.LocalRetention); err != nil || archive.LocalRetention < MinLocalRetention {
			return nil, fmt.Errorf(`archive.local_retention is %q, expected at least %.0f hours, such as "720h" for 30 days`, f.LocalRetention, MinLocalRetention.Hours())
		}
	}
	if location, isS3 := strings.CutPrefix(f.URL, "s3://"); isS3 {
		archive.S3, err = f.parseS3(location)
		return archive, err
	}
	if !filepath.IsAbs(f.URL) {
		return nil, fmt.Errorf("archive.url is %q, expected s3://BUCKET/PREFIX or an absolute directory", f.URL)
	}
	if f.Endpoint != "" || f.Region != "" || f.CredentialsFile != "" {
		return nil, errors.New("archive.url is a directory, so endpoint, region and credentials_file must be absent")
	}
	archive.Directory = filepath.Clean(f.URL)
	return archive, nil
}

func (f *ArchiveFile) parseS3(location string) (*S3Archive, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimSuffix(location, "/")+"/", "/")
	if bucket == "" || strings.ContainsAny(bucket, "@:") || strings.ContainsAny(location, "?#") || strings.Contains("/"+prefix, "//") {
		return nil, errors.New("archive.url must be s3://BUCKET or s3://BUCKET/PREFIX, without credentials, port, query or repeated slash")
	}
	endpoint, err := url.Parse(strings.TrimSuffix(f.Endpoint, "/"))
	if err != nil || endpoint.Hostname() == "" || endpoint.String() != endpoint.Scheme+"://"+endpoint.Host {
		return nil, errors.New(`archive.endpoint must be a URL without credentials or path, such as "https://s3.eu-central-1.amazonaws.com"`)
	}
	isLoopback := endpoint.Hostname() == "localhost" || net.ParseIP(endpoint.Hostname()).IsLoopback()
	if endpoint.Scheme != "https" && (endpoint.Scheme != "http" || !isLoopback) {
		return nil, fmt.Errorf("archive.endpoint is %q, expected https, or http with a loopback address, because the archive holds private messages", f.Endpoint)
	}
	return &S3Archive{Endpoint: endpoint, Region: cmp.Or(f.Region, defaultS3Region), Bucket: bucket, Prefix: prefix}, requireField("archive.credentials_file", f.CredentialsFile)
}

func (f *ArchiveFile) resolve(base baseDirectory, dataDirectory string) (*Archive, error) {
	archive, err := f.parseFields()
	if archive == nil || err != nil {
		return nil, err
	}
	if archive.S3 == nil {
		return archive, checkOutside(archive.Directory, dataDirectory)
	}
	path := base.resolvePath(f.CredentialsFile)
	credentials, err := LoadFile(path, ParseTOML[S3CredentialsFile])
	if err == nil {
		archive.S3.S3CredentialsFile = *credentials
		err = errors.Join(requireField("access_key_id", credentials.AccessKeyID), requireField("secret_access_key", credentials.SecretAccessKey), checkSecretMode(path))
	}
	return archive, prefixError("archive.credentials_file", err)
}

// checkOutside fails for an archive that would be lost or replaced together with the data directory.
func checkOutside(archiveDirectory, dataDirectory string) error {
	if relative, err := filepath.Rel(dataDirectory, archiveDirectory); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("archive.url %s is inside data_directory %s", archiveDirectory, dataDirectory)
	}
	return nil
}

// CheckLinks fails if symbolic links lead the archive into dataDirectory. LoadReplica does not
// follow them, because a start must not wait for the archive's file system.
func (a *Archive) CheckLinks(dataDirectory string) error {
	if a.S3 != nil {
		return nil
	}
	return checkOutside(resolveLinks(a.Directory), resolveLinks(dataDirectory))
}

// resolveLinks follows the symbolic links in the part of the absolute path that exists.
func resolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return filepath.Join(resolveLinks(filepath.Dir(path)), filepath.Base(path))
}
