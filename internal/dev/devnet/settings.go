package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/purlane/custody/internal/config"
)

// loadEditedFile returns the configuration file at path. That is empty if the file is missing or the start keeps no settings.
func loadEditedFile[File config.ReplicaFile | config.GatewayFile](options *Options, path string) (*File, error) {
	if !options.KeepsSettings {
		return new(File), nil
	}
	edited, err := config.LoadFile(path, config.ParseTOML[File])
	if errors.Is(err, fs.ErrNotExist) {
		return new(File), nil
	} else if err != nil {
		return nil, fmt.Errorf("%w; correct the file, or delete it to get a new one", err)
	}
	return edited, nil
}

// keepReplicaSettings copies to planned the settings of the file at path that name no address, secret or directory of the cluster.
func keepReplicaSettings(options *Options, path string, planned *config.ReplicaFile) error {
	edited, err := loadEditedFile[config.ReplicaFile](options, path)
	if err != nil {
		return err
	}
	planned.Archive, planned.FilterMemoryMiB = edited.Archive, edited.FilterMemoryMiB
	planned.BulkMbit, planned.ProofMbit = edited.BulkMbit, cmp.Or(edited.ProofMbit, planned.ProofMbit)
	return nil
}

// keepGatewaySettings is keepReplicaSettings for the gateway.
func keepGatewaySettings(options *Options, path string, planned *config.GatewayFile) error {
	edited, err := loadEditedFile[config.GatewayFile](options, path)
	if err != nil {
		return err
	}
	planned.ScopedTokensFile, planned.BlindingSecretFile, planned.Approvers = edited.ScopedTokensFile, edited.BlindingSecretFile, edited.Approvers
	return nil
}
