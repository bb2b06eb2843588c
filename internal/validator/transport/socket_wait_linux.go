package transport

import (
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (s *udpSocket) openEpoll() (err error) {
	if s.timerDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return err
	}
	if s.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	// os.NewFile registers only a non-blocking descriptor with the poller.
	err = unix.SetNonblock(s.epollDescriptor, true)
	s.epollFile = os.NewFile(uintptr(s.epollDescriptor), "peer socket epoll")
	if err != nil {
		return err
	}
	if s.epollConn, err = s.epollFile.SyscallConn(); err != nil {
		return err
	}
	if err = unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_ADD, s.timerDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return err
	}
	return unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{})
}

func (s *udpSocket) Wait(deadline time.Time) error {
	var timeout time.Duration
	if !deadline.IsZero() {
		timeout = max(time.Until(deadline), 1)
	}
	err := s.parkGoroutine(func() (bool, error) {
		if s.reads.hasPackets() {
			return false, nil
		}
		if err := s.setTimer(timeout); err != nil {
			return false, err
		}
		if err := s.setSocketEvents(unix.EPOLLIN); err != nil {
			return false, err
		}
		// Arming raises no notification for a queued packet if the socket is still on the instance's
		// ready list from the previous Wait, so the instance is polled once.
		var event unix.EpollEvent
		count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epollDescriptor), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		return count == 0, nil
	})
	if err != nil {
		return err
	}
	return s.runIfOpen(func() error { return s.setSocketEvents(0) })
}

func (s *udpSocket) Sleep(duration time.Duration) error {
	return s.parkGoroutine(func() (bool, error) { return duration > 0, s.setTimer(max(duration, 0)) })
}

// parkGoroutine calls arm and, if that returns true, blocks until the epoll instance has an event.
func (s *udpSocket) parkGoroutine(arm func() (mustBlock bool, err error)) (err error) {
	mustBlock := false
	// Arming happens inside Read, which first discards any earlier notification.
	readErr := s.epollConn.Read(func(uintptr) bool {
		if mustBlock {
			return true
		}
		err = s.runIfOpen(func() (err error) {
			mustBlock, err = arm()
			return err
		})
		return err != nil || !mustBlock
	})
	if readErr != nil {
		// The file has no deadline, so only Close makes Read fail.
		return net.ErrClosed
	}
	return err
}

func (s *udpSocket) runIfOpen(action func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return action()
}

func (s *udpSocket) setSocketEvents(events uint32) error {
	return unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_MOD, s.descriptor, &unix.EpollEvent{Events: events})
}

// setTimer also clears an earlier expiration. A timeout of 0 disarms the timer.
func (s *udpSocket) setTimer(timeout time.Duration) error {
	if timeout == 0 && !s.isTimerArmed {
		return nil
	}
	s.isTimerArmed = timeout != 0
	return unix.TimerfdSettime(s.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}, nil)
}
