package transport_test

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// subnetScript puts this namespace on a private subnet whose only other running host is the namespace peer.
const subnetScript = `
mount -t tmpfs none /run
ip netns add peer
ip link add local type veth peer name remote netns peer
ip addr add 192.0.2.1/24 dev local; ip link set local up
ip -n peer addr add 192.0.2.2/24 dev remote; ip -n peer link set remote up
`

func TestStoppedHostsOnTheSubnetBlockNoOtherPacket(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		rerunInNamespace(t)
		return
	}
	if output, err := exec.Command("sh", "-ec", subnetScript).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	// These hosts can hold more than the largest send buffer that a socket requests.
	const stoppedHostCount, roundCount = 100, 150
	sender := require.Value(transport.ListenUDP("192.0.2.1:7300"))
	defer sender.Close()
	receiver := listenInNamespace("peer", "192.0.2.2:7300")
	defer receiver.Close()
	var packets []transport.Packet
	for index := range stoppedHostCount {
		packets = append(packets, transport.Packet{Address: netip.MustParseAddrPort(fmt.Sprintf("192.0.2.%d:7300", 10+index)), Data: make([]byte, transport.MaxDatagram)})
	}
	packets = append(packets, transport.Packet{Address: receiver.LocalAddress(), Data: []byte("vote")})
	received := transport.NewPackets(1)
	for round := range roundCount {
		if err := sender.Write(packets); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		require.WaitUntil(t, "the running host has the packet", func() bool { return require.Value(receiver.Read(received)) == 1 })
	}
}
