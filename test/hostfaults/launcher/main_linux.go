// Command launcher replaces itself with a command whose fsyncs have the delay in a parameter file.
//
//	launcher PARAMETER_FILE COMMAND...
//
// It installs a seccomp filter that suspends each fsync, and leaves a child process to resume them.
package main

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/purlane/custody/test/hostfaults"
)

// listenerDescriptor is the first of the child's ExtraFiles.
const listenerDescriptor = 3

// notification and response are struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id uint64
		_  [72]byte
	}
	response struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// The filter and the child's parent-death signal belong to the thread that calls exec.
func init() { runtime.LockOSThread() }

func main() {
	switch len(os.Args) {
	case 1:
		log.Fatal("usage: launcher PARAMETER_FILE COMMAND...")
	case 2:
		log.Fatal(resumeFsyncs(os.Args[1]))
	default:
		log.Fatal(executeCommand(os.Args[1], os.Args[2:]))
	}
}

func executeCommand(parameterPath string, command []string) error {
	listener, err := installFilter()
	if err != nil {
		return err
	}
	child := exec.Command("/proc/self/exe", parameterPath)
	child.Stderr, child.ExtraFiles, child.SysProcAttr = os.Stderr, []*os.File{listener}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := child.Start(); err != nil {
		return err
	}
	return syscall.Exec(command[0], command, append(os.Environ(), hostfaults.PathVariable+"="+parameterPath))
}

func installFilter() (listener *os.File, err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call is at offset 0.
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl", err)
	}
	// Without WAIT_KILLABLE_RECV, each of Go's preemption signals would restart the delay.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, os.NewSyscallError("seccomp", errno)
	}
	return os.NewFile(descriptor, "seccomp"), nil
}

func resumeFsyncs(parameterPath string) error {
	host, err := hostfaults.Open(parameterPath)
	for err == nil {
		var call notification
		if err = controlListener(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)); errors.Is(err, unix.ENOENT) {
			err = nil // A signal has interrupted the caller, which repeats its call.
			continue
		}
		go func() {
			host.DelayFsync()
			// This fails only if the caller has been killed.
			_ = controlListener(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
		}()
	}
	return err
}

func controlListener(request uintptr, argument unsafe.Pointer) error {
	for {
		switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, listenerDescriptor, request, uintptr(argument)); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return os.NewSyscallError("ioctl", errno)
		}
	}
}
