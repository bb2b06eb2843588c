package devnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
)

// The range, and the range of lock ports that follows it, lie below Linux's ephemeral ports, so no outgoing
// connection takes the port of a stopped validator. Browsers and Node.js refuse to connect to port 10080, and to none above it.
const (
	minimumPort     = 10081
	portRangeLength = 11000
)

// portLocks has a UDP socket at port+portRangeLength for each reserved port. The sockets stay open until the process
// ends, so no other reservation, in any process, takes the port while its validator starts or restarts.
var portLocks struct {
	mutex   sync.Mutex
	sockets []io.Closer
}

// Reservation holds loopback ports that are free for both TCP and UDP.
type Reservation struct {
	Addresses []string
	sockets   []io.Closer
}

// ReserveAddresses binds count random ports, so that development networks that start at the same time
// choose different ones. Release frees them for the validators.
func ReserveAddresses(count int) (*Reservation, error) {
	reservation := new(Reservation)
	var lastErr error
	for _, offset := range rand.Perm(portRangeLength) {
		if len(reservation.Addresses) == count {
			return reservation, nil
		}
		lastErr = reservation.reservePort(minimumPort + offset)
	}
	reservation.Release()
	return nil, errors.Join(fmt.Errorf("found %d free loopback ports, expected %d", len(reservation.Addresses), count), lastErr)
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (r *Reservation) reservePort(port int) error {
	lock, err := net.ListenPacket("udp", formatLoopbackAddress(port+portRangeLength))
	if err != nil {
		return err
	}
	address := formatLoopbackAddress(port)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return errors.Join(err, listener.Close(), lock.Close())
	}
	portLocks.mutex.Lock()
	defer portLocks.mutex.Unlock()
	portLocks.sockets = append(portLocks.sockets, lock)
	r.Addresses, r.sockets = append(r.Addresses, address), append(r.sockets, listener, socket)
	return nil
}

// Release closes the sockets. It may be called more than once.
func (r *Reservation) Release() {
	for _, socket := range r.sockets {
		socket.Close()
	}
	r.sockets = nil
}
