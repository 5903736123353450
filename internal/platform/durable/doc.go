// Package durable holds the file operations and checksums that all stored formats share. Every file
// starts with a magic (8 bytes), a version (4) and a CRC-32C (4).
//
// The vote log and the spool are record logs. Each record is a length (4 bytes), the data and a
// checksum. After each fsync the log appends a marker with the synced length, which becomes durable
// with the next fsync. An invalid record below a marked length is corrupt. Any other is a torn tail,
// which is dropped. A file that was cut short or replaced by an old copy looks valid, and
// docs/design/recovery.md explains how consensus deals with that.
package durable
