package node

import "testing"

func TestSocketBufferIsLowUnderLinuxDefaultLimit(t *testing.T) {
	for limitBytes, expected := range map[int]bool{212_992: true, 4_194_304: false} {
		if resource := newBufferResource("send", 2*limitBytes); resource.IsLow != expected {
			t.Errorf("net.core.wmem_max %d gives %+v, expected IsLow %t", limitBytes, resource, expected)
		}
	}
}
