// Package release names the running program, and encodes what validators tell each other about theirs.
package release

import (
	"runtime/debug"
	"sync"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

var getModuleVersion = sync.OnceValue(func() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
})

// nameSuffix is empty in a release build.
var nameSuffix string

// GetName returns the module version that the go command derived from the tag or the commit.
func GetName() string { return getModuleVersion() + nameSuffix }

// Announcement is the payload of a validator's transport handshakes. It is only that validator's claim.
type Announcement struct {
	Name string
	// LatestVersion is the highest protocol version that the release supports.
	LatestVersion protocol.Version
}

// GetAnnouncement returns that of the running program.
func GetAnnouncement() Announcement {
	name := GetName()
	return Announcement{Name: name[:min(len(name), protocol.MaxNameBytes)], LatestVersion: protocol.GetLatestVersion()}
}

// Code implements codec.Message.
func (a *Announcement) Code(c *codec.Coder) {
	a.LatestVersion.Code(c)
	c.String("release", &a.Name, protocol.MaxNameBytes)
}

// ParseAnnouncement ignores trailing bytes, so that a later release can append fields.
func ParseAnnouncement(data []byte) (Announcement, error) {
	var announcement Announcement
	decoder := codec.NewDecoder(data)
	if announcement.Code(decoder); decoder.Err() != nil {
		return Announcement{}, decoder.Err()
	}
	return announcement, protocol.CheckRelease(announcement.Name)
}
