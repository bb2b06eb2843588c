// Command oci-image packs a root file system into an OCI image layout and an archive for "docker load", and prints the image's digest.
// It is a module of its own, so that the product does not depend on go-containerregistry. scripts/build-image calls it.
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

const (
	userID         = 65532
	stateDirectory = "var/lib/dovetail"
)

func main() {
	root := flag.String("root", "", "`directory` with the image's files")
	output := flag.String("output", "", "`path` of the layout to create; the archive is PATH.tar")
	version := flag.String("version", "", "the release's `name`")
	createdSeconds := flag.Int64("created", 0, "Unix `time` of the image and of its files")
	flag.Parse()
	image, err := buildImage(os.DirFS(*root), *version, time.Unix(*createdSeconds, 0).UTC())
	if err == nil {
		err = writeImage(image, *output, *version)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "oci-image:", err)
		os.Exit(1)
	}
}

// archiveFiles depends only on the files' paths, contents and execute permissions.
func archiveFiles(root fs.FS, createdTime time.Time) ([]byte, error) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		header := &tar.Header{Name: path + "/", Typeflag: tar.TypeDir, Mode: 0o755, ModTime: createdTime}
		var content []byte
		switch {
		case path == stateDirectory:
			header.Uid, header.Gid, header.Mode = userID, userID, 0o700
		case path == "tmp":
			header.Mode = 0o1777
		case !entry.IsDir():
			if content, err = fs.ReadFile(root, path); err != nil {
				return err
			}
			if header.Name, header.Typeflag, header.Size = path, tar.TypeReg, int64(len(content)); info.Mode()&0o100 == 0 {
				header.Mode = 0o644
			}
		}
		if err := writer.WriteHeader(header); err != nil {
			return err
		}
		_, err = writer.Write(content)
		return err
	})
	err = errors.Join(err, writer.Close())
	return archive.Bytes(), err
}

func buildImage(root fs.FS, version string, createdTime time.Time) (v1.Image, error) {
	archive, err := archiveFiles(root, createdTime)
	if err != nil {
		return nil, err
	}
	openArchive := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil }
	layer, err := tarball.LayerFromOpener(openArchive, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: runtime.GOOS, Architecture: runtime.GOARCH, Created: v1.Time{Time: createdTime}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:       fmt.Sprintf("%d:%[1]d", userID), // Kubernetes checks runAsNonRoot only for a number.
			Entrypoint: []string{"/usr/local/bin/dovetail"},
			Cmd:        []string{"node", "run", "--config", "/etc/dovetail/node.json", "--json"},
			Env:        []string{"PATH=/usr/local/bin", "HOME=/" + stateDirectory},
			WorkingDir: "/" + stateDirectory,
			Volumes:    map[string]struct{}{"/" + stateDirectory: {}},
			Labels:     map[string]string{"org.opencontainers.image.title": "dovetail", "org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.Append(base, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: createdTime}, CreatedBy: "scripts/build-image"}})
}

func writeImage(image v1.Image, outputPath, version string) error {
	tag, err := name.NewTag("dovetail:" + strings.ReplaceAll(version, "+", "-"))
	if err != nil {
		return err
	}
	directory, err := layout.Write(outputPath, empty.Index)
	if err != nil {
		return err
	}
	if err := directory.AppendImage(image, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag.TagStr()})); err != nil {
		return err
	}
	if err := tarball.WriteToFile(outputPath+".tar", tag, image); err != nil {
		return err
	}
	digest, err := image.Digest()
	if err == nil {
		_, err = fmt.Println(digest)
	}
	return err
}
