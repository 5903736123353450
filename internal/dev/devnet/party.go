package devnet

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
)

// Party is the processes and the directories of one party.
type Party struct {
	ID                       protocol.PartyID
	Directory, DataDirectory string
	PublicURL                string
	Replica                  *Process
	Signers                  []*Process
}

// ListProcesses returns the replica, followed by the signers.
func (p *Party) ListProcesses() []*Process { return append([]*Process{p.Replica}, p.Signers...) }

// Start starts the party's processes that are not running.
func (p *Party) Start() error {
	for _, process := range p.ListProcesses() {
		if !process.IsRunning() {
			if err := process.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Kill kills all of the party's processes.
func (p *Party) Kill() {
	for _, process := range p.ListProcesses() {
		process.Kill()
	}
}

// Pause returns once all of the party's processes have stopped.
func (p *Party) Pause() error {
	return errors.Join(p.StartPause(), p.applyToProcesses((*Process).Pause))
}

// StartPause is Pause without the wait, for a caller that must keep to a schedule.
func (p *Party) StartPause() error {
	return p.applyToProcesses(func(process *Process) error { return process.sendSignal(syscall.SIGSTOP) })
}

// Resume resumes all of the party's processes.
func (p *Party) Resume() error { return p.applyToProcesses((*Process).Resume) }

func (p *Party) applyToProcesses(apply func(*Process) error) (err error) {
	for _, process := range p.ListProcesses() {
		err = errors.Join(err, apply(process))
	}
	return err
}

// getSignerName numbers the signers from the second: signer, signer-2, …
func getSignerName(index int) string {
	if index == 0 {
		return "signer"
	}
	return fmt.Sprintf("signer-%d", index+1)
}

// computeCoreCount divides machineCoreCount among one role's processes in all parties,
// with at least 2 for each. With a worker for every core, signers under load delay
// the replicas, whose hedges then add signing work (journal/one-machine.md).
func computeCoreCount(machineCoreCount, processesPerParty int) int {
	processCount := protocol.AllParties.Count() * processesPerParty
	return max((machineCoreCount+processCount-1)/processCount, 2)
}

// planParty returns the party's plan for this start's ports, proxies and signers.
func (n *Network) planParty(id protocol.PartyID) (*PartyPlan, error) {
	directory := n.directory.getPath(id.String())
	listenAddress := n.ports.getPartyAddress(id, replicaOffset)
	if n.isProxied() {
		listenAddress = n.ports.getAddress(proxiedOffset + int(id))
	}
	files, err := setup.BuildPartyFiles(directory, n.Genesis, setup.PartyOptions{
		Roles: serverRoles, ListenAddress: listenAddress, ReplicaAddress: listenAddress,
		PublicListenAddress: n.ports.getPartyAddress(id, publicOffset),
		ReplicaAdminAddress: n.ports.getPartyAddress(id, replicaAdminOffset),
	})
	if err != nil {
		return nil, err
	}
	files.Replica.PartyAddresses = n.getPartyAddresses(id)
	// Loopback has no uplink to protect. The bulk limit stays, since it also paces local audits.
	files.Replica.ProofMbit = 1000
	configPath := setup.GetConfigPath(directory, "replica")
	if err := keepReplicaSettings(&n.options, configPath, files.Replica); err != nil {
		return nil, err
	}
	replicaCommand := n.buildCommand("replica", configPath)
	plan := &PartyPlan{
		ID: id, Genesis: n.Genesis, Directory: directory,
		Replica: files.Replica, ReplicaCommand: append(replicaCommand, "--cores", strconv.Itoa(computeCoreCount(runtime.GOMAXPROCS(0), 1))),
	}
	for index := range n.options.SignerCount {
		file := *files.Signer
		file.AdminListenAddress = n.ports.getPartyAddress(id, firstSignerAdminOffset+index)
		command := n.buildCommand("signer", setup.GetConfigPath(directory, getSignerName(index)))
		coreCount := computeCoreCount(runtime.GOMAXPROCS(0), n.options.SignerCount)
		plan.Signers = append(plan.Signers, SignerPlan{&file, append(command, "--cores", strconv.Itoa(coreCount))})
	}
	if n.options.EditParty != nil {
		if err := n.options.EditParty(plan); err != nil {
			return nil, fmt.Errorf("edit %s: %w", id, err)
		}
	}
	return plan, nil
}

// configureParty writes the plan's configuration files.
func (n *Network) configureParty(plan *PartyPlan) (*Party, error) {
	name := plan.ID.String()
	party := &Party{
		ID: plan.ID, Directory: plan.Directory, DataDirectory: plan.Replica.DataDirectory, PublicURL: n.Genesis.GetParty(plan.ID).PublicURL,
		Replica: n.newProcess(name+"-replica", "replica", plan.ReplicaCommand, plan.Replica.AdminListenAddress),
	}
	if !filepath.IsAbs(party.DataDirectory) {
		party.DataDirectory = filepath.Join(plan.Directory, party.DataDirectory)
	}
	err := n.directory.replaceFiles(setup.GetConfigPath("", "replica"), config.MarshalTOML(plan.Replica), name)
	for index, signer := range plan.Signers {
		party.Signers = append(party.Signers, n.newProcess(name+"-"+getSignerName(index), "signer", signer.Command, signer.File.AdminListenAddress))
		err = errors.Join(err, n.directory.replaceFiles(setup.GetConfigPath("", getSignerName(index)), config.MarshalTOML(signer.File), name))
	}
	return party, err
}

func (n *Network) buildCommand(role, configPath string) []string {
	return []string{n.options.Executable, role, "--config", configPath}
}

func (n *Network) newProcess(name, role string, command []string, adminAddress string) *Process {
	return &Process{
		Name: name, Role: role, Command: command, AdminURL: "http://" + adminAddress,
		LogFile: n.directory.getPath(logDirectory, name+".log"), Logger: n.options.Logger,
	}
}
