package api

import (
	"encoding/binary"
	"testing"
)

// newScannedSocket returns an HTTP/2 socket whose connection is in no pool.
func newScannedSocket() *meteredSocket {
	socket := &meteredSocket{origin: &connection{table: new(connectionTable)}, streams: map[uint32]openStream{}}
	socket.updateCharge(func() { socket.recordInput([]byte(clientPreface)) })
	return socket
}

func receiveEmptyFrame(socket *meteredSocket, kind byte, streamID uint32) {
	socket.updateCharge(func() { socket.recordInput(binary.BigEndian.AppendUint32([]byte{0, 0, 0, kind, 0}, streamID)) })
}

func checkCharge(t *testing.T, socket *meteredSocket, expectedBytes int) {
	t.Helper()
	if socket.chargedBytes != expectedBytes {
		t.Errorf("the charge is %d bytes, expected %d", socket.chargedBytes, expectedBytes)
	}
}

func TestStreamsThatEndWithoutAHandlerDoNotRaiseLaterCharges(t *testing.T) {
	for name, endStream := range map[string]func(*meteredSocket, uint32){
		"redirected": func(s *meteredSocket, id uint32) {
			s.updateCharge(func() { s.recordSentFrame(frameHeader{kind: frameData, flags: flagEndStream, streamID: id}) })
		},
		"refused": func(s *meteredSocket, id uint32) {
			s.updateCharge(func() { s.recordSentFrame(frameHeader{kind: frameReset, streamID: id}) })
		},
		"reset": func(s *meteredSocket, id uint32) { receiveEmptyFrame(s, frameReset, id) },
	} {
		t.Run(name, func(t *testing.T) {
			const pollCount = 10
			socket := newScannedSocket()
			// The connection is never idle: each long poll stays open.
			for index := range uint32(pollCount) {
				receiveEmptyFrame(socket, frameHeaders, 4*index+1)
				endStream(socket, 4*index+1)
				receiveEmptyFrame(socket, frameHeaders, 4*index+3)
				socket.startHandler()
			}
			checkCharge(t, socket, pollCount*openStreamBytes)
		})
	}
}

func TestHandlerOfAResetStreamLeavesAnotherStreamsHeadersCharged(t *testing.T) {
	socket := newScannedSocket()
	receiveEmptyFrame(socket, frameHeaders, 1)
	receiveEmptyFrame(socket, frameHeaders, 3)
	receiveEmptyFrame(socket, frameReset, 3)
	socket.startHandler()
	socket.finishHandler()
	checkCharge(t, socket, openStreamBytes+maxHTTP2HeaderBytes)
}

func TestTrailersAreChargedUntilTheirStreamEnds(t *testing.T) {
	socket := newScannedSocket()
	receiveEmptyFrame(socket, frameHeaders, 1)
	socket.startHandler()
	receiveEmptyFrame(socket, frameHeaders, 1)
	checkCharge(t, socket, openStreamBytes+maxHTTP2HeaderBytes)
	receiveEmptyFrame(socket, frameReset, 1)
	checkCharge(t, socket, 0)
}
