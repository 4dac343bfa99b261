package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// readyFile is in a pod's own directory once it serves. Only then may a rollout go on.
const readyFile = "ready"

// A child is the program that a pod is for.
type child struct {
	dir     string
	process *os.Process // nil until it has started
	exited  chan error
}

func newChild(dir string) (*child, error) {
	return &child{dir: dir, exited: make(chan error, 1)}, os.RemoveAll(filepath.Join(dir, readyFile)) // which outlives a container
}

// start returns when the program says that it is ready, as it would to systemd.
func (c *child) start(command []string) error {
	path := filepath.Join(c.dir, "notify")
	_ = os.Remove(path) // or listening fails
	notices, err := net.ListenPacket("unixgram", path)
	if err != nil {
		return err
	}
	defer notices.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = os.Stdout, os.Stderr, append(os.Environ(), "NOTIFY_SOCKET="+path, "RUNTIME_DIRECTORY="+c.dir)
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() {
		c.exited <- cmd.Wait()
		notices.Close()
	}()
	if _, _, err := notices.ReadFrom(make([]byte, 64)); err != nil {
		return fmt.Errorf("%s did not start (%v), and its log says why", command[0], <-c.exited) //nolint:errorlint // it may be nil
	}
	c.process = cmd.Process
	return nil
}

func (c *child) stop() error {
	if c.process == nil {
		return nil
	}
	_ = c.process.Signal(syscall.SIGTERM) // it fails only if that has exited
	return <-c.exited
}

func (c *child) markReady() error { return os.WriteFile(filepath.Join(c.dir, readyFile), nil, 0o644) }

// CheckReady is for the kubelet's probe. A pod on the host's network can have no port for that, since two may run at once.
func CheckReady(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, readyFile)); err != nil {
		return errors.New("it does not serve yet, and its log says why")
	}
	return nil
}
