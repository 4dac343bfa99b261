package setup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/textfile"
)

// mark begins every file that Install has written.
const mark = "# Written by 'relay setup'.\n"

// heading is the mark, and a checksum that shows whether the rest has been edited since.
func heading(body string) string {
	sum := sha256.Sum256([]byte(body))
	return fmt.Sprintf("%s# Edit it freely: setup and join then leave it alone. As written, its checksum was %x.\n", mark, sum[:8])
}

// isUnedited reports whether text is as Install left it, or as BIRD's package did.
func isUnedited(text string) bool {
	stock, _ := os.ReadFile("/usr/share/bird2/bird.conf")
	_, body, _ := strings.Cut(strings.TrimPrefix(text, mark), "\n")
	return text == "" || text == string(stock) || text == heading(body)+body
}

// checkReplaceable refuses a file that somebody else wrote.
func checkReplaceable(path string) error {
	text, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if isUnedited(string(text)) || strings.Contains(string(text), mark) {
		return nil
	}
	return fmt.Errorf("%s is in use, so nothing was changed; move it away, or set this host up by hand as install.md says", path)
}

// writeUnlessEdited puts body beside an edited file instead, if that began as something else.
func writeUnlessEdited(path, body string, say func(string)) error {
	old, err := textfile.Read(path)
	switch text := string(old); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case isUnedited(text), text == mark+body: // Relay 0.1.0 wrote no checksum
		say("writing " + path)
	case strings.Contains(text, heading(body)):
		say("keeping " + path + ", which has been edited")
		return nil
	default:
		say(fmt.Sprintf("WARNING: keeping %s, which may have been edited. What setup would write is in %[1]s.new, and has no effect until you merge it", path))
		path += ".new"
	}
	return errors.Join(durable.MkdirAll(filepath.Dir(path), 0o755), durable.Edit(path, []byte(heading(body)+body), 0o644))
}
