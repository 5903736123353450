package packetnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "emulated0"
	// namespaceVariable marks a process that NewNamespaceCommand has started.
	namespaceVariable = "CUSTODY_TEST_NAMESPACE"
)

// deviceCommands is the input of `ip -batch`. The route overrides the local one for the
// links' addresses, and locks the congestion control so that no socket can select BBR.
const deviceCommands = `link set lo up
link set ` + deviceName + ` mtu 1500 txqueuelen 30000 up
route add table local unicast 127.64.0.0/10 dev ` + deviceName + ` src 127.0.0.1 congctl lock cubic
`

// IsInNamespace reports whether this process descends from a NewNamespaceCommand.
func IsInNamespace() bool { return os.Getenv(namespaceVariable) != "" }

// NewNamespaceCommand returns a command that runs in a private network namespace. It needs no privilege.
func NewNamespaceCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.Env = append(command.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command
}

// CheckSupport returns an error unless a process in a private namespace can create a TUN device.
func CheckSupport() error {
	output, err := NewNamespaceCommand("ip", "tuntap", "add", "mode", "tun").CombinedOutput()
	if err != nil {
		return fmt.Errorf("create a TUN device in a private network namespace: %w: %s", err, output)
	}
	return nil
}

// openDevice returns a TUN device that receives all packets to the links' addresses.
func openDevice() (*os.File, error) {
	if !IsInNamespace() {
		return nil, errors.New("the emulated network needs a private network namespace")
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(fmt.Errorf("create %s: %w", deviceName, err), unix.Close(descriptor))
	}
	device := os.NewFile(uintptr(descriptor), deviceName)
	if err := configureDevice(); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}

func configureDevice() error {
	for _, setting := range []string{"route_localnet", "accept_local"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/"+setting, []byte("1"), 0); err != nil {
			return err
		}
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(deviceCommands)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("configure %s: %w: %s", deviceName, err, output)
	}
	return nil
}
