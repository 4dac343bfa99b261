package layer

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAParkedInputLosesNothingAndIsEmptyHandedWhenIdle(t *testing.T) {
	stream := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	var in Input
	var arrived bytes.Buffer
	var got []byte
	for unsent := stream; len(got) < len(stream); {
		if len(got) > 10_000 {
			in.Park()
		}
		want := min(1+rand.N(1<<rand.N(15)), len(stream)-len(got))
		for in.Fill(&arrived, want) != nil {
			n, _ := arrived.Write(unsent[:min(rand.N(2<<rand.N(16)), len(unsent))])
			unsent = unsent[n:]
		}
		got = append(got, in.Take(want)...)
	}
	if in.Fill(&arrived, 1) == nil || !bytes.Equal(got, stream) {
		t.Fatal("the stream has changed")
	}
	if in.borrowed != nil || in.small != nil {
		t.Fatal("it has kept a buffer")
	}
}

// A layer above TLS is not told that its connection is parked.
func TestAnInputWhoseReadFindsNothingKeepsNoBuffer(t *testing.T) {
	var in Input
	arrived := bytes.NewBufferString("ab")
	if in.Fill(arrived, 3) == nil || string(in.Take(2)) != "ab" {
		t.Fatal("a read that failed has lost input")
	}
	if in.Fill(arrived, 1) == nil || in.borrowed != nil || in.small != nil {
		t.Fatal("it has kept a buffer")
	}
}
