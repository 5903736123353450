# setup update took a server's access to its genesis file

Status: fixed. Rank 2.

**Found by** a model that tested the documented installation.

**How it showed.** Root, with a umask of 027, updated a genesis file of `root:custody-replica 0640`. It became `root:root 0640`. Nothing failed until the replica's next start.

**Cause.** The command renamed a new file, with the caller's group and umask, over the old one.

**Fix.** The new file gets the old one's owner, group, mode and access control list, by the same code as the output of `custody sign`. A caller that may not set them gets a warning.
A symbolic link was replaced as well, which left its target outdated for other readers. The target is now updated.

**Cost.** None.

**Test.** `TestReplacedFileKeepsItsPermissionsAndLink` in `internal/config`.
