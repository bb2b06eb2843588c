// Package collect brings the histories and logs of all hosts of a finished run to one of them.
package collect

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
)

const (
	retryInterval = time.Second
	headerTimeout = 10 * time.Second
)

type receiver struct {
	directory string
	// complete is closed once every host has finished.
	complete chan struct{}

	mutex      sync.Mutex
	isFinished []bool // by host
}

// Receive stores the files that hostCount hosts send to listener, each host's in a subdirectory of
// directory. It returns once all have finished, or with the missing hosts when ctx ends.
func Receive(ctx context.Context, listener net.Listener, hostCount int, directory string) error {
	r := &receiver{directory: directory, complete: make(chan struct{}), isFinished: make([]bool, hostCount)}
	routes := http.NewServeMux()
	routes.HandleFunc("PUT /hosts/{host}/files/{name}", r.wrapHandler(r.storeFile))
	routes.HandleFunc("PUT /hosts/{host}/end", r.wrapHandler(r.finishHost))
	server, failure := &http.Server{Handler: routes, ReadHeaderTimeout: headerTimeout}, make(chan error, 1)
	defer server.Close()
	go func() { failure <- server.Serve(listener) }()
	select {
	case <-r.complete:
		// The last host still waits for its response.
		return server.Shutdown(ctx)
	case err := <-failure:
		return err
	case <-ctx.Done():
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return fmt.Errorf("hosts %v have not sent all their files: %w", r.listUnfinishedHosts(), ctx.Err())
	}
}

func (r *receiver) listUnfinishedHosts() (hosts []int) {
	for host, isFinished := range r.isFinished {
		if !isFinished {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (r *receiver) wrapHandler(handle func(host int, request *http.Request) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		host, err := strconv.Atoi(request.PathValue("host"))
		if err != nil || host < 0 || host >= len(r.isFinished) {
			err = fmt.Errorf("host index is %q, expected 0 to %d", request.PathValue("host"), len(r.isFinished)-1)
		} else {
			err = handle(host, request)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
		}
	}
}

// storeFile compresses a log. All other files of a run are compressed already.
func (r *receiver) storeFile(host int, request *http.Request) error {
	name, directory := request.PathValue("name"), filepath.Join(r.directory, fmt.Sprint("host-", host))
	if !filepath.IsLocal(name) || name != filepath.Base(name) {
		return fmt.Errorf("file name is %q, expected one without a directory", name)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	isLog := filepath.Ext(name) == ".log"
	if isLog {
		name += ".gz"
	}
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	if !isLog {
		_, err = io.Copy(file, request.Body)
		return errors.Join(err, file.Close())
	}
	compressor := gzip.NewWriter(file)
	_, err = io.Copy(compressor, request.Body)
	return errors.Join(err, compressor.Close(), file.Close())
}

func (r *receiver) finishHost(host int, _ *http.Request) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished[host] {
		return nil
	}
	if r.isFinished[host] = true; len(r.listUnfinishedHosts()) == 0 {
		close(r.complete)
	}
	return nil
}

// Send gives the files in directories to the receiver at address. It retries a failed connection until
// ctx ends, so the receiver may start later.
func Send(ctx context.Context, address string, hostIndex int, directories []string) error {
	base := fmt.Sprintf("http://%s/hosts/%d", address, hostIndex)
	paths, err := listFiles(directories)
	if err != nil {
		return err
	}
	// Histories go first, because ctx may end before all files are sent.
	for _, sendsHistories := range []bool{true, false} {
		for name, path := range paths {
			if (filepath.Ext(name) == history.FileSuffix) != sendsHistories {
				continue
			}
			if err := putFile(ctx, base+"/files/"+url.PathEscape(name), path); err != nil {
				return fmt.Errorf("send %s: %w", path, err)
			}
		}
	}
	return putFile(ctx, base+"/end", os.DevNull)
}

// listFiles returns the path of each file under directories, by its name.
func listFiles(directories []string) (map[string]string, error) {
	paths := make(map[string]string)
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			if other, exists := paths[entry.Name()]; exists && other != path {
				return fmt.Errorf("%s and %s have the same name", other, path)
			}
			paths[entry.Name()] = path
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}

func putFile(ctx context.Context, target, path string) error {
	// This transport uses no proxy, because the hosts of a run reach each other directly.
	transport := &http.Transport{DisableKeepAlives: true}
	for {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, target, file)
		if err != nil {
			return errors.Join(err, file.Close())
		}
		response, err := transport.RoundTrip(request) // closes file
		if err == nil {
			return checkResponse(response)
		}
		if !history.Sleep(ctx, retryInterval) {
			return fmt.Errorf("PUT %s: %w", target, err)
		}
	}
}

func checkResponse(response *http.Response) error {
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	detail, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	return fmt.Errorf("the receiver answered %s: %s", response.Status, strings.TrimSpace(string(detail)))
}
