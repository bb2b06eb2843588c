package client

import (
	"context"
	"crypto"
	"io"
)

// contextSigner stops waiting for a signature when ctx ends. crypto.Signer cannot be cancelled, so its call continues, and the
// result is discarded.
type contextSigner struct {
	crypto.Signer
	ctx context.Context
}

func (s contextSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.ctx.Done() == nil {
		return s.Signer.Sign(random, digest, options)
	}
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	var signature []byte
	done := make(chan error, 1)
	go func() {
		var err error
		signature, err = s.Signer.Sign(random, digest, options)
		done <- err
	}()
	select {
	case err := <-done:
		return signature, err
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}
