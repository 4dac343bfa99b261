package fabric

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const (
	// Offsets in a tunnelled frame.
	outerType     = 12
	outerProtocol = 14 + 9
	outerDstPort  = 14 + 20 + 2
	outer         = 14
	inner         = outer + 36

	// Offsets in an IP header.
	source4 = 12
	source6 = 8

	// Offsets in struct __sk_buff.
	skbLength       = 0
	skbMark         = 8
	skbIngressIndex = 36
	skbIndex        = 40

	// The program's stack.
	keyFrom = -8
	keyTo   = -4
	headers = -128

	minFrame = 60 // of Ethernet, without its checksum

	verdictPass = 0
	verdictDrop = 2
)

// markerCode notes the port that a frame came in by, which routing it off the bridge would hide.
var markerCode = asm.Instructions{
	asm.LoadMem(asm.R2, asm.R1, skbIndex, asm.Word), asm.StoreMem(asm.R1, skbMark, asm.R2, asm.Word),
	asm.Mov.Imm(asm.R0, verdictPass), asm.Return(),
}

// cutterCode is the filter on each link that leaves the router. It drops a
// packet if the path from the link that it came in by is cut. Policy rules
// could do that much; but a client's packets reach a front through a BGP router, and a gateway
// inside a front's tunnel, so it also checks the path from the client that wrote the packet.
// It pads what it passes, as a network card does and a veth does not.
func cutterCode(cuts *ebpf.Map) asm.Instructions {
	var code asm.Instructions
	emit := func(more ...asm.Instruction) { code = append(code, more...) }
	loadHeader := func(offset int16) asm.Instruction { return asm.LoadMem(asm.R1, asm.RFP, headers+offset, asm.Byte) }
	skipUnless := func(label string, offset int16, want ...byte) {
		for i, b := range want {
			emit(loadHeader(offset+int16(i)), asm.JNE.Imm(asm.R1, int32(b), label))
		}
	}
	label := func(name string) { emit(asm.Mov.Imm(asm.R0, 0).WithSymbol(name)) }
	loadHeadersOrPass := func(length int32) {
		emit(asm.Mov.Reg(asm.R1, asm.R6), asm.Mov.Imm(asm.R2, 0),
			asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, headers), asm.Mov.Imm(asm.R4, length),
			asm.FnSkbLoadBytes.Call(), asm.JNE.Imm(asm.R0, 0, "pass"))
	}
	dropIfCutFromR1 := func() {
		emit(asm.StoreMem(asm.RFP, keyFrom, asm.R1, asm.Word),
			asm.LoadMapPtr(asm.R1, cuts.FD()),
			asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, keyFrom),
			asm.FnMapLookupElem.Call(), asm.JNE.Imm(asm.R0, 0, "drop"))
	}
	// A client's number is the last byte of its prefix.
	client := Port{Zone: Clients, Number: 1}.prefixes()
	dropIfClientIsCut := func(name string, ip int16) {
		emit(loadHeader(ip), asm.RSh.Imm(asm.R1, 4), asm.JEq.Imm(asm.R1, 6, name+"6"))
		skipUnless(name+"done", ip+source4, client[0].Addr().AsSlice()[:2]...)
		emit(loadHeader(ip+source4+2), asm.Ja.Label(name))
		label(name + "6")
		skipUnless(name+"done", ip+source6, client[1].Addr().AsSlice()[:7]...)
		emit(loadHeader(ip+source6+7), asm.Or.Imm(asm.R1, int32(Clients)<<8).WithSymbol(name))
		dropIfCutFromR1()
		label(name + "done")
	}

	emit(asm.Mov.Reg(asm.R6, asm.R1),
		asm.LoadMem(asm.R1, asm.R6, skbIndex, asm.Word), asm.And.Imm(asm.R1, detourBit-1),
		asm.StoreMem(asm.RFP, keyTo, asm.R1, asm.Word),
		asm.LoadMem(asm.R1, asm.R6, skbIngressIndex, asm.Word), asm.JNE.Imm(asm.R1, bridgeIndex, "from"),
		asm.LoadMem(asm.R1, asm.R6, skbMark, asm.Word), asm.And.Imm(asm.R1, detourBit-1).WithSymbol("from"))
	dropIfCutFromR1()

	loadHeadersOrPass(outer + source6 + 8)
	dropIfClientIsCut("outer", outer)

	loadHeadersOrPass(inner + source6 + 16)
	skipUnless("pass", outerType, 0x08, 0x00)
	skipUnless("pass", outerProtocol, 17)
	skipUnless("pass", outerDstPort, datapath.TunnelPort>>8, datapath.TunnelPort&0xff)
	dropIfClientIsCut("inner", inner)

	emit(asm.LoadMem(asm.R1, asm.R6, skbLength, asm.Word).WithSymbol("pass"), asm.JGE.Imm(asm.R1, minFrame, "padded"),
		asm.LoadMem(asm.R1, asm.R6, skbIndex, asm.Word), asm.JSet.Imm(asm.R1, detourBit, "padded"), // that has no frames
		asm.Mov.Reg(asm.R1, asm.R6), asm.Mov.Imm(asm.R2, minFrame), asm.Mov.Imm(asm.R3, 0), asm.FnSkbChangeTail.Call())
	emit(asm.Mov.Imm(asm.R0, verdictPass).WithSymbol("padded"), asm.Return(),
		asm.Mov.Imm(asm.R0, verdictDrop).WithSymbol("drop"), asm.Return())
	return code
}
