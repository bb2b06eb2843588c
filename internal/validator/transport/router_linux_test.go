package transport_test

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const namespaceVariable = "DOVETAIL_TEST_IN_NAMESPACE"

// routerScript connects the network namespaces a and b through the routers r and s. The link between the
// routers has an MTU of 1,420, and they send no ICMP. gso_max_segs 1 segments before the link, as hardware does.
const routerScript = `
mount -t tmpfs none /run
for name in a r s b; do ip netns add $name; done
connect_namespaces() {
  ip link add $1$2 netns $1 type veth peer name $2$1 netns $2
  ip -n $1 addr add $3/24 dev $1$2; ip -n $2 addr add $4/24 dev $2$1
  ip -n $1 link set $1$2 mtu $5 gso_max_segs 1 up; ip -n $2 link set $2$1 mtu $5 gso_max_segs 1 up
}
connect_namespaces a r 192.0.2.2 192.0.2.1 1500
connect_namespaces r s 203.0.113.1 203.0.113.2 1420
connect_namespaces s b 198.51.100.1 198.51.100.2 1500
ip -n a route add default via 192.0.2.1; ip -n b route add default via 198.51.100.1
ip -n r route add default via 203.0.113.2; ip -n s route add default via 203.0.113.1
for name in r s; do
  ip netns exec $name sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
  ip -n $name rule add ipproto 1 blackhole
done
`

// rerunInNamespace runs the calling test in a process with private user, mount and network namespaces.
func rerunInNamespace(t *testing.T) {
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip("the program ip of iproute2 is missing")
	}
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if output, err := command.CombinedOutput(); errors.Is(err, os.ErrPermission) {
		t.Skipf("user namespaces are unavailable: %v", err)
	} else if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func listenInNamespace(name, address string) transport.Socket {
	sockets := make(chan transport.Socket)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		namespace := require.Value(os.Open("/run/netns/" + name))
		defer namespace.Close()
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(err)
		}
		sockets <- require.Value(transport.ListenUDP(address))
	}()
	return <-sockets
}

func TestFullMessagesPassRoutersWithASmallMTUAndNoICMP(t *testing.T) {
	if t.Parallel(); os.Getenv(namespaceVariable) == "" {
		rerunInNamespace(t)
		return
	}
	if output, err := exec.Command("sh", "-ec", routerScript).CombinedOutput(); err != nil {
		t.Fatalf("create the routers: %v: %s", err, output)
	}
	var transports []*transport.Transport
	var peers []transport.Peer
	for index, address := range []string{"192.0.2.2:7300", "198.51.100.2:7300"} {
		key := transporttest.DeriveKey(index)
		created := require.Value(transport.New(transport.Config{Socket: listenInNamespace([]string{"a", "b"}[index], address), Keys: [][32]byte{key}}))
		defer created.Close()
		transports = append(transports, created)
		peers = append(peers, transport.Peer{ID: protocol.ValidatorID(index), Address: address, Keys: []protocol.PublicKey{transport.DerivePublicKey(key)}})
	}
	var receivedCount atomic.Int64
	transports[1].Handle(transport.Data, func(protocol.ValidatorID, []byte) { receivedCount.Add(1) })
	for _, created := range transports {
		created.SetPeers(peers)
	}
	for deadline := time.Now().Add(20 * time.Second); receivedCount.Load() < 10; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d full-size messages arrived in 20 s, expected 10; the statistics are %+v", receivedCount.Load(), transports[0].GetStats())
		}
		transports[0].Broadcast(transport.Data, make([]byte, transport.MaxPayload))
	}
}
