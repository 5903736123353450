package packetnet

import "time"

// maxQueueDelay is the depth of each queue. A packet that would wait longer is dropped.
const maxQueueDelay = 50 * time.Millisecond

// Counters describes one direction of a node's access link.
type Counters struct {
	// ByteCount includes the IP and TCP headers.
	ByteCount int64
	// QueuedByteCount is the part of ByteCount that waited for another packet.
	QueuedByteCount int64
	// DropCount is the number of packets that found the queue full.
	DropCount int64
}

// accessLink is a FIFO queue in front of one direction of a node's link.
type accessLink struct {
	Counters
	// megabitsPerSecond is 0 for no limit.
	megabitsPerSecond int
	idleAt            time.Duration
}

// scheduleTransmission moves p.dueAt to the end of its transmission, or returns false if the queue is full.
func (l *accessLink) scheduleTransmission(p *packet) bool {
	if l.idleAt-p.dueAt > maxQueueDelay {
		l.DropCount++
		return false
	}
	l.ByteCount += int64(len(p.data))
	if l.megabitsPerSecond == 0 {
		return true
	}
	if l.idleAt > p.dueAt {
		l.QueuedByteCount += int64(len(p.data))
	}
	l.idleAt = max(l.idleAt, p.dueAt) + time.Duration(len(p.data)*8000/l.megabitsPerSecond)
	p.dueAt = l.idleAt
	return true
}

// packet is an IPv4 packet. dueAt, the time since the network's start, is when it reaches its next stage.
type packet struct {
	data  []byte
	dueAt time.Duration
}

// path holds the packets that travel from one node to another, in the order of their departure.
type path struct {
	delay        time.Duration
	isBlackholed bool
	packets      []packet
}
