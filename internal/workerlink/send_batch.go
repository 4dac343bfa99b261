package workerlink

import "fmt"

// SendBatch is Send for a batch. The caller keeps the descriptors, and b is left with the numbers of their duplicates.
func (l *Link) SendBatch(b *Batch) (err error) {
	for e := range inOrder(b.Entries) {
		if e.HasFD && err == nil {
			e.FD, err = Duplicate(e.FD)
		}
		e.HasFD = e.HasFD && err == nil
	}
	if err != nil {
		closeAll(Descriptors(b.Entries...))
		l.fail(err)
		return err
	}
	return l.GiveBatch(b)
}

// GiveBatch is Give for a batch. Its entries join the last frame in the queue, if that is of the same step.
func (l *Link) GiveBatch(b *Batch) error {
	taken, err := l.enqueueBatch(b)
	if err != nil {
		l.failOnce(err)
		closeAll(Descriptors(b.Entries...)[taken:])
	}
	return err
}

// enqueueBatch returns how many descriptors the queue has taken over.
func (l *Link) enqueueBatch(b *Batch) (taken int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.checkRoomLocked(); err != nil {
		return 0, err
	}
	before := len(l.queue.given)
	if l.flat.Load() && b.Step != StepSuspended {
		err = l.queue.addFlat(b)
	} else {
		err = l.queue.addMessages(b)
	}
	if (!l.gathering.holds(b) || l.queue.isLong()) && l.corks == 0 {
		l.wakeWriter()
	}
	return len(l.queue.given) - before, err
}

func (q *queue) addMessages(b *Batch) error {
	for m, fd := range b.Messages() {
		if err := q.add(m, fd, true); err != nil {
			return err
		}
	}
	return nil
}

func (q *queue) addFlat(b *Batch) error {
	size := 0
	for e := range inOrder(b.Entries) {
		size += e.size()
	}
	if err := q.makeRoom(size, false); err != nil { // at once, or large states would be copied at each doubling
		return err
	}
	for e, leg := range inOrder(b.Entries) {
		if err := q.addEntry(b, e, e.parts(leg)); err != nil {
			return err
		}
	}
	return nil
}

// addEntry leaves the queue as it was if it fails.
func (q *queue) addEntry(b *Batch, e *Entry, has parts) error {
	if !b.Step.fits(has) {
		return fmt.Errorf("workerlink: cannot send parts %#x in step %d", has, b.Step)
	}
	size := e.size()
	if err := q.makeRoom(size, e.HasFD); err != nil {
		return err
	}
	p, frame := q.bytes, q.frame
	if !q.endsInFrame || !continues(p[frame:], b, size) {
		p, frame = appendHead(p, b), len(p)
	}
	start := len(p)
	p, err := appendEntry(p, e, has)
	if err != nil {
		return fmt.Errorf("workerlink: encode a cargo: %w", err)
	}
	if err := checkSize(len(p) - frame - headerSize); err != nil {
		return err
	}
	countEntry(p[frame:])
	if e.HasFD {
		q.addDescriptor(e.FD, start, true)
	}
	q.bytes, q.frame, q.endsInFrame = p, frame, true
	return nil
}
