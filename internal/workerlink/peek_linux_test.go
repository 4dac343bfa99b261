package workerlink

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// Some of these sizes end a buffer in the middle of what came with a descriptor.
func TestAPeekedLinkCanBeReadAgain(t *testing.T) {
	for size := 0; size < 190<<10; size += 9 << 10 {
		a, peer := pair(t)
		check(t, a.conn.SetWriteBuffer(1<<20))
		sizes := []int{size, 30 << 10, 0, 1}
		var inodes []uint64
		for id, size := range sizes {
			fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
			check(t, err)
			inodes = append(inodes, inode(t, fd))
			check(t, errors.Join(SendFirst(a.conn, yielded(uint64(id), size), fd), SendFirst(a.conn, closed(1), NoFD), unix.Close(fd)))
		}
		check(t, a.Close())
		for range 2 {
			file, err := peer.File()
			check(t, err)
			c, err := net.FileConn(file)
			check(t, errors.Join(err, file.Close()))
			b := NewPeeking(c.(*net.UnixConn))
			for id, size := range sizes {
				m, fd, err := b.Receive()
				if check(t, err); !proto.Equal(m, yielded(uint64(id), size)) || inode(t, fd) != inodes[id] {
					t.Fatalf("message %d of %v is wrong, or has another's descriptor", id, sizes)
				}
				_, _, err = b.Receive()
				check(t, errors.Join(err, unix.Close(fd)))
			}
			if _, _, err := b.Receive(); !errors.Is(err, io.EOF) {
				t.Fatal(err)
			}
			check(t, b.Close())
		}
	}
}

func inode(t *testing.T, fd int) uint64 {
	var stat unix.Stat_t
	check(t, unix.Fstat(fd, &stat))
	return stat.Ino
}
