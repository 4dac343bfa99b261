package guest

// Linux patches its running code by way of int3. With a thread for each processor, QEMU may translate
// that int3 just as it is overwritten, and go on running it. Linux 6.12 then panics, and 6.1 spins.
// So QEMU's debugger has the processor run what is really there. See journal/bugs/a-breakpoint-that-was-gone.md.

import (
	"bufio"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	int3     = 0xcc
	savedRIP = 128 // the offset of ip in Linux's struct pt_regs

	// An int3 that is still there may be the next patch's. After so many in a row it is meant, and left to the kernel.
	maxFound = 100
)

// registers are the first that the debugger lists.
type registers struct {
	RAX, RBX, RCX, RDX, RSI, RDI, RBP, RSP uint64
	Numbered                               [8]uint64
	RIP                                    uint64
}

// A debugger speaks GDB's remote protocol to QEMU. After an error it does nothing.
type debugger struct {
	requests io.Writer
	answers  *bufio.Reader
	err      error
}

// watchBreakpoints stops the guest whenever it enters handler, which gets each int3 that no patch has claimed.
func (g *Guest) watchBreakpoints(link io.ReadWriter, handler uint64) error {
	d := &debugger{requests: link, answers: bufio.NewReader(link)}
	_, d.err = io.WriteString(link, "\x03") // which stops the guest
	d.receive()
	d.do("Z1,%x,1", handler)
	d.send("c")
	if d.err != nil {
		return fmt.Errorf("set a breakpoint in QEMU: %w", d.err)
	}
	go func() {
		for found := 0; d.err == nil && found < maxFound; {
			d.receive()
			var r registers
			if d.read(&r, "g"); r.RIP == handler { // it also stops at its end
				if found++; d.runAgain(r) != int3 {
					found = 0
					g.stale.Add(1)
				}
			}
			d.send("c")
		}
		d.receive()
		d.err = nil
		d.send("D")
	}()
	return nil
}

// runAgain returns from the handler to where the int3 was, and says what is there now.
func (d *debugger) runAgain(r registers) (opcode byte) {
	var after uint64
	d.read(&after, "m%x,8", r.RDI+savedRIP)
	d.write(r.RDI+savedRIP, after-1)
	d.read(&opcode, "m%x,1", after-1)
	d.write(after-1, opcode) // which has QEMU translate it anew
	d.read(&r.RIP, "m%x,8", r.RSP)
	r.RAX, r.RSP = 1, r.RSP+8
	d.do("G%x", encode(r))
	return opcode
}

func (d *debugger) write(addr uint64, value any) {
	d.do("M%x,%x:%x", addr, binary.Size(value), encode(value))
}

func encode(value any) []byte {
	raw, _ := binary.Append(nil, binary.LittleEndian, value) // its size is fixed
	return raw
}

func (d *debugger) read(into any, format string, args ...any) {
	d.send(format, args...)
	if raw, err := hex.DecodeString(d.receive()); d.err == nil {
		_, short := binary.Decode(raw, binary.LittleEndian, into)
		d.err = errors.Join(err, short)
	}
}

func (d *debugger) do(format string, args ...any) {
	d.send(format, args...)
	if answer := d.receive(); d.err == nil && answer != "OK" {
		d.err = fmt.Errorf("it answered %q", answer)
	}
}

// send also stands for the acknowledgement of the last answer.
func (d *debugger) send(format string, args ...any) {
	if d.err != nil {
		return
	}
	request, sum := fmt.Appendf(nil, format, args...), byte(0)
	for _, b := range request {
		sum += b
	}
	_, d.err = fmt.Fprintf(d.requests, "$%s#%02x", request, sum)
}

func (d *debugger) receive() (answer string) {
	if d.err == nil {
		answer, d.err = d.answers.ReadString('#')
	}
	_, answer, _ = strings.Cut(answer, "$") // past the last checksum, and QEMU's acknowledgement
	return strings.TrimSuffix(answer, "#")
}

// StaleBreakpoints counts the times that the guest has been spared an int3 that was gone.
func (g *Guest) StaleBreakpoints() int { return int(g.stale.Load()) }
