package storage

import (
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/replica/storage/bucket"
)

// NewOptions returns the options that follow from a replica's configuration. It sends no request to the archive.
func NewOptions(replica *config.Replica) (options Options, err error) {
	options = Options{Owner: NewOwner(replica.Membership, replica.Party), FilterBytes: replica.FilterBytes}
	archive := replica.Archive
	if archive == nil {
		return options, nil
	}
	options.Archive = &ArchiveOptions{Secret: replica.ReplicaKey.Seed(), LocalRetention: archive.LocalRetention, BytesPerSecond: archive.BytesPerSecond}
	if s3 := archive.S3; s3 != nil {
		options.Archive.Location = s3.Endpoint.JoinPath(s3.Bucket, s3.Prefix).String()
		options.Archive.WriteBackDelay = S3WriteBackDelay
		options.Archive.Bucket, err = bucket.NewS3(bucket.S3Location{
			Endpoint: s3.Endpoint, Region: s3.Region, Bucket: s3.Bucket, Prefix: s3.Prefix, AccessKeyID: s3.AccessKeyID, SecretAccessKey: s3.SecretAccessKey,
		}, archive.BytesPerSecond)
	} else {
		options.Archive.Location = archive.Directory
		options.Archive.Bucket = bucket.NewDirectory(archive.Directory, archive.BytesPerSecond)
	}
	return options, err
}
