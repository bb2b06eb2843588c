package devnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// The range lies below Linux's ephemeral ports, so no outgoing connection takes the port of a
// stopped validator.
const (
	minimumPort     = 10000
	portRangeLength = 22000
)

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
		lastErr = reservation.reserve(fmt.Sprintf("127.0.0.1:%d", minimumPort+offset))
	}
	reservation.Release()
	return nil, errors.Join(fmt.Errorf("found %d free loopback ports, expected %d", len(reservation.Addresses), count), lastErr)
}

func (r *Reservation) reserve(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		listener.Close()
		return err
	}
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
